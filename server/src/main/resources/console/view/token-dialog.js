import { getElement, setText } from "./dom.js";

/** The characters that a WebSocket subprotocol may hold. */
const TOKEN_PATTERN = /^[\w!#$%&'*+.^`|~-]+$/;

/** Asks for a bearer token. */
export class TokenDialog {
  #dialog = getElement("token-dialog", HTMLDialogElement);
  #input = getElement("token", HTMLInputElement);
  #error = getElement("token-error", HTMLElement);

  /** @param {(token: string) => void} onToken */
  constructor(onToken) {
    getElement("token-form", HTMLFormElement).addEventListener("submit", (event) => {
      event.preventDefault();
      const token = this.#input.value.trim();
      if (TOKEN_PATTERN.test(token)) {
        this.#input.value = "";
        this.#dialog.close();
        onToken(token);
      } else {
        setText(this.#error, "The token must have only ASCII letters, digits and !#$%&'*+-.^_`|~.");
      }
    });
  }

  /** @param {boolean} isTokenRejected */
  requestToken(isTokenRejected) {
    if (!this.#dialog.open) {
      setText(this.#error, isTokenRejected ? "The gateway does not know that token." : "");
      this.#dialog.showModal();
    }
  }
}
