/** @import {Gateway} from "../api/gateway.js" */
/** @import {Store} from "../model/store.js" */
import { getElement, getErrorMessage, setText } from "./dom.js";

/**
 * Asks for a bearer token when the gateway requires one. A button reopens the dialog.
 * @param {Store} store
 * @param {Gateway} gateway
 * @param {() => void} onToken Runs after the gateway has a new token.
 */
export function mountTokenDialog(store, gateway, onToken) {
  const dialog = getElement("token-dialog", HTMLDialogElement);
  const input = getElement("token", HTMLInputElement);
  const message = getElement("token-error", HTMLElement);
  const button = getElement("enter-token", HTMLButtonElement);

  button.addEventListener("click", () => dialog.showModal());
  store.observeState(["error"], () => {
    const { error } = store.state;
    // PERMISSION_DENIED without a token is about the origin.
    const hasToken = gateway.options.token !== undefined;
    button.hidden = error?.code !== "UNAUTHENTICATED" && !(hasToken && error?.code === "PERMISSION_DENIED");
    if (!button.hidden && !dialog.open) {
      setText(message, hasToken ? `Refused: ${error?.message}.` : "");
      dialog.showModal();
    }
  });
  getElement("token-form", HTMLFormElement).addEventListener("submit", (event) => {
    event.preventDefault();
    try {
      gateway.setToken(input.value.trim());
    } catch (error) {
      setText(message, `The ${getErrorMessage(error)}.`);
      return;
    }
    input.value = "";
    dialog.close();
    onToken();
  });
}
