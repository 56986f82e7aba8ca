const MAX_INTERVAL_MS = 500;
const MAX_DISTANCE_PIXELS = 8;

/**
 * Drops the second click of a double click if it lands in `selector`. The first click can remove or add an item, which
 * moves another one's button under the pointer.
 * @param {string} selector
 */
export function ignoreRepeatedClicks(selector) {
  /** @type {MouseEvent | undefined} */
  let previous;
  /** @param {MouseEvent} event */
  function filterClick(event) {
    // A click by the keyboard has the detail 0. Some browsers give each tap the detail 1.
    if (event.detail === 0) {
      return;
    }
    const isRepeated =
      event.detail > 1 ||
      (previous !== undefined &&
        event.timeStamp - previous.timeStamp < MAX_INTERVAL_MS &&
        Math.hypot(event.clientX - previous.clientX, event.clientY - previous.clientY) < MAX_DISTANCE_PIXELS);
    previous = event;
    if (isRepeated && event.target instanceof Element && event.target.closest(selector)) {
      event.preventDefault();
      event.stopPropagation();
    }
  }
  addEventListener("click", filterClick, { capture: true });
}
