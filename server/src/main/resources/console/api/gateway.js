import { SkylineClient } from "../skyline-client/index.js";

const TOKEN_STORAGE_KEY = "skyline.token";

/** A first answer or explanation waits for its zone to load, and there is no other gateway to try. */
const TIMEOUT_MS = 15_000;

/** The client of the gateway that served this page, with the tab's token. */
export class Gateway {
  options = {
    urls: [new URL(".", location.href).href],
    token: sessionStorage.getItem(TOKEN_STORAGE_KEY) ?? undefined,
    timeoutMs: TIMEOUT_MS,
    attemptTimeoutMs: TIMEOUT_MS,
  };
  client = new SkylineClient(this.options);

  /**
   * Throws a TypeError, and changes nothing, if `token` is malformed.
   * @param {string} token
   */
  setToken(token) {
    const options = { ...this.options, token };
    const client = new SkylineClient(options);
    this.client.close();
    this.client = client;
    this.options = options;
    sessionStorage.setItem(TOKEN_STORAGE_KEY, token);
  }
}
