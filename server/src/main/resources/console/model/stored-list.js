/**
 * A list in the browser's local storage, which all tabs of this gateway share. Items are immutable.
 * @template {{id: string}} T
 */
export class StoredList {
  #key;
  #onChange;

  /**
   * @param {string} key
   * @param {(items: T[]) => void} onChange Runs now, and after each change in any tab.
   */
  constructor(key, onChange) {
    this.#key = key;
    this.#onChange = onChange;
    onChange(this.readItems());
    addEventListener("storage", () => onChange(this.readItems()));
  }

  /** @returns {T[]} */
  readItems() {
    return JSON.parse(localStorage.getItem(this.#key) ?? "[]");
  }

  /** @param {T} item */
  addItem(item) {
    this.#writeItems([...this.readItems(), item]);
  }

  /**
   * @param {string} id
   * @param {Partial<T>} changes
   */
  updateItem(id, changes) {
    this.#writeItems(this.readItems().map((item) => (item.id === id ? { ...item, ...changes } : item)));
  }

  /** @param {string} id */
  removeItem(id) {
    this.#writeItems(this.readItems().filter((item) => item.id !== id));
  }

  /** @param {T[]} items */
  #writeItems(items) {
    localStorage.setItem(this.#key, JSON.stringify(items));
    this.#onChange(items);
  }
}
