/** @import {Point} from "../model/geometry.js" */
/** @import {Row} from "../model/rows.js" */
/** @import {Store} from "../model/store.js" */
/** @import {Surface} from "./surface.js" */
import { formatCriteria } from "../model/columns.js";
import { COLOR_COUNT, createColorScale } from "./color-scale.js";
import { createElement, getElement } from "./dom.js";
import { getColor } from "./surface.js";

const HIT_RADIUS = 9;
/** Above this count, markers are small squares, which are cheaper to rasterize than circles. */
const MAX_CIRCLE_COUNT = 1500;
const SQUARE_SIZE = 3;

/** The trucks on the map or on the plot: markers, the selection, hit testing and the tooltip. */
export class TruckLayer {
  #surface;
  #store;
  #locateRow;
  /** @type {PointerEvent | undefined} The latest move, while the pointer is over the canvas. */
  #pointerEvent;

  /**
   * @param {Surface} surface
   * @param {Store} store
   * @param {(row: Row) => Point} locateRow
   */
  constructor(surface, store, locateRow) {
    this.#surface = surface;
    this.#store = store;
    this.#locateRow = locateRow;
    store.observeState(["rowsById", "colorColumn", "selectedId", "explained"], () => {
      surface.requestDraw();
      this.#updateTooltip();
    });
    surface.canvas.addEventListener("pointermove", (event) => {
      this.#pointerEvent = event;
      this.#updateTooltip();
    });
    surface.canvas.addEventListener("pointerleave", () => {
      this.#pointerEvent = undefined;
      getElement("tooltip", HTMLElement).hidden = true;
    });
  }

  /**
   * Returns the id of the truck under the pointer, or null.
   * @param {MouseEvent} event
   */
  findTruckId(event) {
    return this.#findRow(event)?.id ?? null;
  }

  /** @param {CanvasRenderingContext2D} context */
  drawTrucks(context) {
    const { rowsById, selectedId, explained } = this.#store.state;
    this.#drawMarkers(context);
    for (const rival of explained?.rivals ?? []) {
      drawRing(context, this.#locateRow(rowsById.get(rival.id) ?? rival), 5, "rival");
    }
    const selected = selectedId === null ? undefined : (rowsById.get(selectedId) ?? explained?.truck);
    if (selected) {
      drawRing(context, this.#locateRow(selected), 8, "selection");
    }
    // A new scale moves the markers under a resting pointer.
    this.#updateTooltip();
  }

  /** @param {CanvasRenderingContext2D} context */
  #drawMarkers(context) {
    const { width, height } = this.#surface;
    /** @type {Point[][]} */
    const pointsByColor = Array.from({ length: COLOR_COUNT }, () => []);
    const getColorIndex = createColorScale(this.#store);
    let visibleCount = 0;
    for (const row of this.#store.state.rowsById.values()) {
      const point = this.#locateRow(row);
      if (
        point.x > -HIT_RADIUS &&
        point.x < width + HIT_RADIUS &&
        point.y > -HIT_RADIUS &&
        point.y < height + HIT_RADIUS
      ) {
        pointsByColor[getColorIndex(row)].push(point);
        visibleCount++;
      }
    }
    context.globalAlpha = 0.8;
    pointsByColor.forEach((points, colorIndex) => {
      context.fillStyle = getColor(`scale-${colorIndex}`);
      for (const { x, y } of points) {
        if (visibleCount > MAX_CIRCLE_COUNT) {
          context.fillRect(Math.round(x - SQUARE_SIZE / 2), Math.round(y - SQUARE_SIZE / 2), SQUARE_SIZE, SQUARE_SIZE);
        } else {
          context.beginPath();
          context.arc(x, y, 3, 0, 2 * Math.PI);
          context.fill();
        }
      }
    });
    context.globalAlpha = 1;
  }

  /** @param {MouseEvent} event */
  #findRow(event) {
    const pointer = this.#surface.locateEvent(event);
    let nearestRow = null;
    let nearestSquare = HIT_RADIUS ** 2;
    const { rowsById, explained } = this.#store.state;
    const explainedRows = explained ? [explained.truck, ...explained.rivals] : [];
    for (const row of [...rowsById.values(), ...explainedRows.filter(({ id }) => !rowsById.has(id))]) {
      const { x, y } = this.#locateRow(row);
      const square = (x - pointer.x) ** 2 + (y - pointer.y) ** 2;
      if (square < nearestSquare) {
        nearestRow = row;
        nearestSquare = square;
      }
    }
    return nearestRow;
  }

  #updateTooltip() {
    const event = this.#pointerEvent;
    if (!event) {
      return;
    }
    const tooltip = getElement("tooltip", HTMLElement);
    const row = event.buttons === 0 ? this.#findRow(event) : null;
    this.#surface.canvas.style.cursor = row ? "pointer" : "";
    tooltip.hidden = !row;
    if (row) {
      tooltip.replaceChildren(createElement("div", { class: "truck-id" }, row.id), formatCriteria(row));
      tooltip.style.left = "0";
      tooltip.style.left = `${Math.min(event.clientX + 12, innerWidth - tooltip.offsetWidth - 8)}px`;
      tooltip.style.top = `${event.clientY + 16}px`;
    }
  }
}

/**
 * @param {CanvasRenderingContext2D} context
 * @param {Point} center
 * @param {number} radius
 * @param {string} colorName
 */
function drawRing(context, center, radius, colorName) {
  context.beginPath();
  context.arc(center.x, center.y, radius, 0, 2 * Math.PI);
  context.strokeStyle = "white";
  context.lineWidth = radius / 2.5 + 2;
  context.stroke();
  context.strokeStyle = getColor(colorName);
  context.lineWidth = radius / 2.5;
  context.stroke();
}
