/** A pointer that moves less than this many pixels is a click. */
const DRAG_THRESHOLD = 3;

/**
 * @typedef {object} DragListener
 * @property {(deltaX: number, deltaY: number) => void} onDrag Receives the movement since its previous call.
 * @property {(event: PointerEvent) => void} [onClick]
 */

/**
 * @param {HTMLElement} element
 * @param {DragListener} listener
 */
export function addDragListener(element, { onDrag, onClick }) {
  /** @type {PointerEvent | null} */
  let previous = null;
  let isDragging = false;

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
  element.addEventListener("pointerup", (event) => {
    if (previous?.pointerId === event.pointerId && !isDragging) {
      onClick?.(event);
    }
  });
  element.addEventListener("lostpointercapture", () => {
    previous = null;
  });
}
