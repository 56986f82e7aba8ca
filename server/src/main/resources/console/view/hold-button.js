/** @import {Hold} from "../api/holds.js" */
/** @import {Store} from "../model/store.js" */
import { HOLD_SECONDS } from "../api/holds.js";
import { formatPrice } from "../model/columns.js";
import { describeConflict } from "../model/hold-status.js";
import { findShownLoad } from "../model/loads.js";
import { getElement, setText } from "./dom.js";

/**
 * The button that holds the selected truck. Its price never rises by itself, because the user could not see a rise
 * just before a click. A rise disables it until the user accepts the new price.
 */
export class HoldButton {
  #store;
  #isOwn;
  #button = getElement("hold-truck", HTMLButtonElement);
  #acceptButton = getElement("accept-price", HTMLButtonElement);
  /** @type {Pick<Hold, "truckId" | "price"> | undefined} What the button shows. */
  #offer;

  /**
   * @param {Store} store
   * @param {(truckId: string) => boolean} isOwn Whether one of this browser's holds may have the truck.
   * @param {(fields: Pick<Hold, "truckId" | "price" | "maxPrice" | "loadName">) => void} onHold
   */
  constructor(store, isOwn, onHold) {
    this.#store = store;
    this.#isOwn = isOwn;
    store.observeState(["holds", "selectedId", "explained", "rowsById", "query", "formError"], () => this.#render());
    this.#button.title = `Holds the truck for ${HOLD_SECONDS} seconds, in which you can confirm the booking`;
    this.#button.addEventListener("click", () => {
      const shownId = this.#offer?.truckId;
      // The state can be a frame ahead of the button: this click may just have applied a maximum price.
      if (this.#render() && this.#offer && this.#offer.truckId === shownId) {
        const { state } = store;
        onHold({
          ...this.#offer,
          maxPrice: state.query.max_price_per_mile,
          loadName: findShownLoad(state)?.name ?? "",
        });
      }
    });
    this.#acceptButton.addEventListener("click", () => {
      this.#offer = undefined;
      this.#render();
    });
  }

  /** Returns whether the offer can be held. */
  #render() {
    const { selectedId, rowsById, explained, query, formError } = this.#store.state;
    const row = rowsById.get(selectedId ?? "") ?? (explained?.truck.id === selectedId ? explained.truck : undefined);
    const shownPrice = this.#offer?.truckId === selectedId ? this.#offer.price : Infinity;
    const price = Math.min(shownPrice, row?.price ?? Infinity);
    this.#offer = selectedId !== null && isFinite(price) ? { truckId: selectedId, price } : undefined;

    const isShown = row !== undefined && !this.#isOwn(row.id);
    const maxPrice = query.max_price_per_mile;
    const truck = row && { price_per_mile: row.price, available: true, expired: false };
    const conflict = formError
      ? "The query is invalid. Correct it first."
      : describeConflict({ price, maxPrice }, truck);
    this.#button.hidden = !isShown;
    this.#button.disabled = conflict !== "";
    setText(this.#button, isShown ? `Hold at ${formatPrice(price)}` : "");
    getElement("hold-conflict", HTMLElement).hidden = !isShown || !conflict;
    setText(getElement("hold-conflict-text", HTMLElement), conflict);
    this.#acceptButton.hidden = Boolean(formError || describeConflict({ price: Infinity, maxPrice }, truck));
    return isShown && !conflict;
  }
}
