/** @import {Gateway} from "../api/gateway.js" */
/** @import {Hold} from "../api/holds.js" */
/** @import {Store} from "../model/store.js" */
import { HOLD_SECONDS, Holds } from "../api/holds.js";
import { PRICE } from "../model/columns.js";
import { describeHold } from "../model/hold-status.js";
import { createElement, getElement, setText } from "./dom.js";

const REFRESH_INTERVAL_MS = 250;
const ACTIONS = /** @type {const} */ (["Confirm", "Release", "Dismiss"]);

/** The button that holds the selected truck, and the list of this browser's holds. */
export class HoldList {
  #store;
  #holds;
  #list = getElement("holds", HTMLElement);
  #button = getElement("hold-truck", HTMLButtonElement);
  /** @type {Map<string, HTMLElement>} */
  #elementsById = new Map();
  /** @type {Pick<Hold, "truckId" | "price"> | undefined} What the button shows. */
  #offer;

  /**
   * @param {Store} store
   * @param {Gateway} gateway
   */
  constructor(store, gateway) {
    this.#store = store;
    this.#holds = new Holds(store, gateway);
    store.observeState(["holds"], () => this.#renderList());
    store.observeState(["holds", "selectedId", "explained", "rowsById"], () => this.#renderButton());
    setInterval(() => this.#renderList(), REFRESH_INTERVAL_MS);
    this.#button.title = `Holds the truck for ${HOLD_SECONDS} seconds, in which you can confirm the booking`;
    this.#button.addEventListener("click", () => this.#holdSelectedTruck());
  }

  #holdSelectedTruck() {
    const { loads, selectedLoadId } = this.#store.state;
    if (this.#offer) {
      void this.#holds.holdTruck({
        ...this.#offer,
        loadName: loads.find(({ id }) => id === selectedLoadId)?.name ?? "",
      });
      this.#renderButton();
      this.#renderList();
      this.#list.lastElementChild?.scrollIntoView({ block: "nearest" });
    }
  }

  #renderButton() {
    const { selectedId, rowsById, explained, holds } = this.#store.state;
    const row = rowsById.get(selectedId ?? "") ?? (explained?.truck.id === selectedId ? explained.truck : undefined);
    const isOwn = holds.some(
      (hold) => hold.truckId === selectedId && !this.#describe(hold).actions.includes("Dismiss"),
    );
    this.#offer = row && !isOwn ? { truckId: row.id, price: row.price } : undefined;
    this.#button.hidden = !this.#offer;
    setText(this.#button, row ? `Hold at $${PRICE.formatCell(row)}/mi` : "");
  }

  /** @param {Hold} hold */
  #describe(hold) {
    return describeHold(hold, this.#holds.pendingIds.has(hold.id), Date.now());
  }

  #renderList() {
    const { holds } = this.#store.state;
    for (const [id, element] of this.#elementsById) {
      if (!holds.some((hold) => hold.id === id)) {
        element.remove();
        this.#elementsById.delete(id);
      }
    }
    for (const hold of holds) {
      const element = this.#elementsById.get(hold.id) ?? this.#addElement(hold);
      const [, status, ...buttons] = /** @type {HTMLElement[]} */ ([...element.children]);
      const { text, severity, actions } = this.#describe(hold);
      element.dataset.severity = severity;
      // A countdown must not be announced every second.
      status.ariaLive = hold.state === "held" ? "off" : "polite";
      setText(status, text);
      ACTIONS.forEach((action, index) => (buttons[index].hidden = !actions.includes(action)));
    }
    this.#list.hidden = holds.length === 0;
  }

  /** @param {Hold} hold */
  #addElement({ id, truckId, price, loadName }) {
    const buttons = ACTIONS.map((action) => {
      const button = createElement("button", { type: "button", class: "secondary" }, action);
      button.addEventListener("click", () => this.#runAction(id, action));
      return button;
    });
    const terms = ` at $${PRICE.formatValue(price)}/mi${loadName && ` for ${loadName}`}`;
    const title = createElement("strong", {}, createElement("span", { class: "truck-id" }, truckId), terms);
    const element = createElement("li", {}, title, createElement("span", { class: "hold-status" }), ...buttons);
    this.#elementsById.set(id, element);
    return this.#list.appendChild(element);
  }

  /**
   * @param {string} id
   * @param {(typeof ACTIONS)[number]} action
   */
  #runAction(id, action) {
    const hold = this.#store.state.holds.find((candidate) => candidate.id === id);
    if (!hold || !this.#describe(hold).actions.includes(action)) {
      return;
    }
    if (action === "Confirm") {
      void this.#holds.confirmHold(hold);
    } else if (action === "Dismiss") {
      this.#holds.dismissHold(hold);
    } else if (hold.state !== "booked" || confirm(`End the booking of ${hold.truckId}? Others can then hold it.`)) {
      void this.#holds.releaseHold(hold);
    }
  }
}
