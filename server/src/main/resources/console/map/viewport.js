/** @import {Point} from "../model/geometry.js" */
import { EARTH_RADIUS_MILES, clampValue, wrapOffset } from "../model/geometry.js";

const MIN_SCALE = 2 ** 10;
const MAX_SCALE = 2 ** 26;
const MAX_FIT_SCALE = 2 ** 21;
const FIT_PADDING = 44;

/** Converts between Mercator coordinates and the map's pixels. The world repeats horizontally. */
export class Viewport {
  /** @type {Point} */
  center = { x: -0.267, y: -0.116 };
  /** The width of the world in pixels. */
  scale = 2 ** 12;

  /** @param {{width: number, height: number}} size Read on each use, so it may change. */
  constructor(size) {
    this.size = size;
  }

  /**
   * Returns the pixel of the copy of `point` that is nearest to the center.
   * @param {Point} point
   * @returns {Point}
   */
  convertToPixel({ x, y }) {
    return {
      x: wrapOffset(x - this.center.x) * this.scale + this.size.width / 2,
      y: (y - this.center.y) * this.scale + this.size.height / 2,
    };
  }

  /**
   * @param {Point} pixel
   * @returns {Point}
   */
  convertFromPixel({ x, y }) {
    return {
      x: this.center.x + (x - this.size.width / 2) / this.scale,
      y: this.center.y + (y - this.size.height / 2) / this.scale,
    };
  }

  /**
   * @param {number} deltaX
   * @param {number} deltaY
   */
  panByPixels(deltaX, deltaY) {
    this.center = {
      x: wrapOffset(this.center.x + deltaX / this.scale),
      y: clampValue(this.center.y + deltaY / this.scale, -0.5, 0.5),
    };
  }

  /**
   * @param {number} factor
   * @param {Point} [anchor] The pixel that keeps its position.
   */
  zoomByFactor(factor, anchor = this.getCenterPixel()) {
    const before = this.convertFromPixel(anchor);
    this.scale = clampValue(this.scale * factor, MIN_SCALE, MAX_SCALE);
    const after = this.convertFromPixel(anchor);
    this.panByPixels((before.x - after.x) * this.scale, (before.y - after.y) * this.scale);
  }

  /**
   * @param {Point} origin
   * @param {Iterable<Point>} points Shown together with `origin`.
   */
  fitPoints(origin, points) {
    let [left, right, top, bottom] = [0, 0, origin.y, origin.y];
    for (const { x, y } of points) {
      left = Math.min(left, wrapOffset(x - origin.x));
      right = Math.max(right, wrapOffset(x - origin.x));
      top = Math.min(top, y);
      bottom = Math.max(bottom, y);
    }
    const horizontalScale = (this.size.width - 2 * FIT_PADDING) / (right - left);
    const verticalScale = (this.size.height - 2 * FIT_PADDING) / (bottom - top);
    this.scale = clampValue(Math.min(horizontalScale, verticalScale), MIN_SCALE, MAX_FIT_SCALE);
    this.center = { x: origin.x + (left + right) / 2, y: (top + bottom) / 2 };
  }

  /** @param {Point} pixel */
  containsPixel({ x, y }) {
    return x >= 0 && x <= this.size.width && y >= 0 && y <= this.size.height;
  }

  getCenterPixel() {
    return { x: this.size.width / 2, y: this.size.height / 2 };
  }

  /** Returns the scale at the center's latitude. */
  computeMilesPerPixel() {
    return (2 * Math.PI * EARTH_RADIUS_MILES) / Math.cosh(2 * Math.PI * this.center.y) / this.scale;
  }
}
