/** @import {ExplainResponse, StatusResponse} from "./types.js" */
/** @import {Query} from "../model/query.js" */

const TOKEN_STORAGE_KEY = "skyline.token";
const REQUEST_TIMEOUT_MS = 15_000;

/** The gateway that served this page. A failed call rejects with an Error whose message is meant for the user. */
export class Gateway {
  #token = sessionStorage.getItem(TOKEN_STORAGE_KEY);
  #onUnauthenticated;

  /** @param {(isTokenRejected: boolean) => void} onUnauthenticated Called when a call fails with UNAUTHENTICATED. */
  constructor(onUnauthenticated) {
    this.#onUnauthenticated = onUnauthenticated;
  }

  /** @param {string} token */
  setToken(token) {
    this.#token = token;
    sessionStorage.setItem(TOKEN_STORAGE_KEY, token);
  }

  getWatchEndpoint() {
    const url = new URL("v1/watch", location.href);
    url.protocol = url.protocol.replace("http", "ws");
    return { url: url.href, protocols: this.#token === null ? [] : ["skyline", `bearer.${this.#token}`] };
  }

  /** @returns {Promise<StatusResponse>} */
  getStatus() {
    return this.#fetchJson("v1/status", {});
  }

  /**
   * @param {string} truckId
   * @param {Query} query
   * @returns {Promise<ExplainResponse>}
   */
  explainTruck(truckId, query) {
    const body = JSON.stringify({ truck_id: truckId, pickup: query.pickup, equipment: query.limits.equipment });
    return this.#fetchJson("v1/explain", { method: "POST", body });
  }

  /**
   * @param {string} path
   * @param {RequestInit} request
   */
  async #fetchJson(path, request) {
    const token = this.#token;
    const response = await fetch(path, {
      ...request,
      headers: token === null ? {} : { authorization: `Bearer ${token}` },
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    }).catch((cause) => {
      throw new Error(`the gateway did not respond to /${path}`, { cause });
    });
    if (response.ok) {
      return response.json();
    }
    if (response.status === 401 && token === this.#token) {
      this.#onUnauthenticated(token !== null);
    }
    const body = await response.json().catch(() => null);
    throw new Error(body?.error?.message ?? `/${path} failed with HTTP status ${response.status}`);
  }
}
