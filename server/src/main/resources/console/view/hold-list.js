/** @import {Gateway} from "../api/gateway.js" */
/** @import {Hold} from "../api/holds.js" */
/** @import {HoldAction} from "../model/hold-status.js" */
/** @import {Store} from "../model/store.js" */
import { Holds } from "../api/holds.js";
import { formatPrice } from "../model/columns.js";
import { HOLD_ACTIONS, describeHold } from "../model/hold-status.js";
import { createElement, getElement, setText } from "./dom.js";
import { HoldButton } from "./hold-button.js";

const REFRESH_INTERVAL_MS = 250;

/** The list of this browser's holds, and the button that adds one. */
export class HoldList {
  #store;
  #holds;
  #list = getElement("holds", HTMLElement);
  /** @type {Map<string, HTMLElement>} */
  #elementsById = new Map();

  /**
   * @param {Store} store
   * @param {Gateway} gateway
   */
  constructor(store, gateway) {
    this.#store = store;
    this.#holds = new Holds(store, gateway);
    store.observeState(["holds"], () => this.#renderList());
    setInterval(() => this.#renderList(), REFRESH_INTERVAL_MS);
    new HoldButton(
      store,
      (truckId) =>
        store.state.holds.some((hold) => hold.truckId === truckId && !this.#describe(hold).actions.includes("Dismiss")),
      (fields) => {
        void this.#holds.holdTruck(fields);
        this.#renderList();
        this.#list.lastElementChild?.scrollIntoView({ block: "nearest" });
      },
    );
  }

  /** @param {Hold} hold */
  #describe(hold) {
    const { pendingIds, trucksByHoldId } = this.#holds;
    return describeHold(hold, pendingIds.has(hold.id), Date.now(), trucksByHoldId.get(hold.id));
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
      const [description, ...buttons] = /** @type {HTMLElement[]} */ ([...element.children]);
      const [title, status] = description.children;
      const { text, severity, actions } = this.#describe(hold);
      element.dataset.severity = severity;
      element.title = hold.error ? `${hold.error.message} (${hold.error.code})` : "";
      setText(title.children[1], ` at ${formatPrice(hold.price)}${hold.loadName && ` for ${hold.loadName}`}`);
      // A countdown must not be announced every second.
      status.ariaLive = hold.state === "held" ? "off" : "polite";
      setText(status, text);
      HOLD_ACTIONS.forEach((action, index) => (buttons[index].hidden = !actions.includes(action)));
    }
    this.#list.hidden = holds.length === 0;
  }

  /** @param {Hold} hold */
  #addElement({ id, truckId }) {
    const buttons = HOLD_ACTIONS.map((action) => {
      const button = createElement("button", { type: "button", class: "secondary" }, action);
      button.addEventListener("click", () => this.#runAction(id, action));
      return button;
    });
    const truckName = createElement("span", { class: "truck-id" }, truckId);
    const title = createElement("strong", {}, truckName, createElement("span", {}));
    const description = createElement("div", {}, title, createElement("span", { class: "hold-status" }));
    const element = createElement("li", {}, description, ...buttons);
    this.#elementsById.set(id, element);
    return this.#list.appendChild(element);
  }

  /**
   * @param {string} id
   * @param {HoldAction} action
   */
  #runAction(id, action) {
    const hold = this.#store.state.holds.find((candidate) => candidate.id === id);
    if (!hold || !this.#describe(hold).actions.includes(action)) {
      return;
    }
    if (action === "Confirm") {
      void this.#holds.confirmHold(hold);
    } else if (action === "Accept price") {
      this.#holds.acceptPrice(hold);
    } else if (action === "Retry") {
      void this.#holds.retryHold(hold);
    } else if (action === "Dismiss") {
      this.#holds.dismissHold(hold);
    } else if (hold.state !== "booked" || confirm(`End the booking of ${hold.truckId}? Others can then hold it.`)) {
      void this.#holds.releaseHold(hold);
    }
    this.#renderList();
  }
}
