/** @import {Point} from "../model/geometry.js" */

const ROOT_STYLE = getComputedStyle(document.documentElement);

/** @param {string} name A custom property of base.css, without the leading dashes. */
export function getColor(name) {
  return ROOT_STYLE.getPropertyValue(`--${name}`);
}

/** A canvas that is drawn in CSS pixels at the device's resolution, on request at most once per animation frame. */
export class Surface {
  width = 0;
  height = 0;
  #draw;
  #isDrawRequested = false;

  /**
   * @param {HTMLCanvasElement} canvas
   * @param {(context: CanvasRenderingContext2D) => void} draw Draws on the cleared canvas.
   */
  constructor(canvas, draw) {
    this.canvas = canvas;
    this.#draw = draw;
    new ResizeObserver(([{ contentRect }]) => {
      this.width = contentRect.width;
      this.height = contentRect.height;
      canvas.width = Math.round(this.width * devicePixelRatio);
      canvas.height = Math.round(this.height * devicePixelRatio);
      this.drawNow();
    }).observe(canvas);
  }

  requestDraw() {
    if (!this.#isDrawRequested) {
      this.#isDrawRequested = true;
      requestAnimationFrame(() => {
        this.#isDrawRequested = false;
        this.drawNow();
      });
    }
  }

  /**
   * @param {MouseEvent} event
   * @returns {Point}
   */
  locateEvent(event) {
    const bounds = this.canvas.getBoundingClientRect();
    return { x: event.clientX - bounds.left, y: event.clientY - bounds.top };
  }

  drawNow() {
    const context = this.canvas.getContext("2d");
    if (context && this.width > 0 && this.height > 0) {
      context.reset();
      context.scale(this.canvas.width / this.width, this.canvas.height / this.height);
      context.font = `11px ${ROOT_STYLE.fontFamily}`;
      this.#draw(context);
    }
  }
}

/**
 * @param {CanvasRenderingContext2D} context
 * @param {Point[]} points
 */
export function strokeLine(context, points) {
  context.beginPath();
  points.forEach(({ x, y }) => context.lineTo(x, y));
  context.stroke();
}
