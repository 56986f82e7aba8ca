/** A pointer that moves less than this many pixels is a click. */
const DRAG_THRESHOLD = 3;
/** A click waits this long for a second one. The first click of a slower double-click is undone. */
const CLICK_DELAY_MS = 250;

/**
 * @typedef {object} DragListener
 * @property {(deltaX: number, deltaY: number) => void} onDrag Receives the movement since its previous call.
 * @property {(event: MouseEvent) => {apply: () => void, undo: () => void}} [onClick] Returns the effect of a single click.
 */

/**
 * @param {HTMLElement} element
 * @param {DragListener} listener
 */
export function addDragListener(element, { onDrag, onClick }) {
  /** @type {PointerEvent | null} */
  let previous = null;
  let isDragging = false;
  let clickTimer = 0;
  /** @type {{apply: () => void, undo: () => void} | undefined} */
  let clickEffect;

  element.addEventListener("pointerdown", (event) => {
    if (event.isPrimary && event.button === 0) {
      element.setPointerCapture(event.pointerId);
      previous = event;
      isDragging = false;
    }
  });
  element.addEventListener("pointermove", (event) => {
    if (previous?.pointerId === event.pointerId) {
      const deltaX = event.clientX - previous.clientX;
      const deltaY = event.clientY - previous.clientY;
      isDragging ||= Math.hypot(deltaX, deltaY) >= DRAG_THRESHOLD;
      if (isDragging) {
        previous = event;
        onDrag(deltaX, deltaY);
      }
    }
  });
  element.addEventListener("click", (event) => {
    if (!isDragging) {
      clearTimeout(clickTimer);
      if (event.detail > 1) {
        clickEffect?.undo();
      } else {
        clickEffect = onClick?.(event);
        clickTimer = window.setTimeout(() => clickEffect?.apply(), CLICK_DELAY_MS);
      }
    }
  });
  element.addEventListener("lostpointercapture", () => {
    previous = null;
  });
}
