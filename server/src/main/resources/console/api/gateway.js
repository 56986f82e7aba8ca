import { SkylineClient } from "../skyline-client/index.js";

const TOKEN_STORAGE_KEY = "skyline.token";

/** Half of the gateway's limit on request headers, above which it cannot say that it does not know the token. */
const MAX_TOKEN_LENGTH = 16_384;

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

  /** Returns whether the gateway responds, but does not reach the leader of every partition. */
  async isCutOff() {
    const response = await fetch("reachz", { signal: AbortSignal.timeout(TIMEOUT_MS) });
    return ["incomplete", "unsettled"].includes((await response.text()).trim());
  }

  /**
   * Throws a TypeError, and changes nothing, if `token` is malformed.
   * @param {string} token
   */
  setToken(token) {
    if (token.length > MAX_TOKEN_LENGTH) {
      throw new TypeError(`token has ${token.length} characters, but must have at most ${MAX_TOKEN_LENGTH}`);
    }
    const options = { ...this.options, token };
    const client = new SkylineClient(options);
    this.client.close();
    this.client = client;
    this.options = options;
    sessionStorage.setItem(TOKEN_STORAGE_KEY, token);
  }
}
