/** @import {NumericColumn} from "../model/columns.js" */
/** @import {Row} from "../model/rows.js" */
/** @import {Store} from "../model/store.js" */
import { DISTANCE, PRICE, createNumberFormat, findRange } from "../model/columns.js";
import { listTicks } from "../model/geometry.js";
import { getElement, mountColumnSelect } from "./dom.js";
import { Surface, getColor, strokeLine } from "./surface.js";
import { TruckLayer } from "./truck-layer.js";

const MARGIN = { left: 58, right: 18, top: 6, bottom: 42 };
const RANGE_PADDING = 0.04;
const formatTick = createNumberFormat(0, 6);

/** One axis, with the select element that chooses its column. */
class Axis {
  #minimum = 0;
  #maximum = 1;
  #startPixel = 0;
  #endPixel = 0;

  /**
   * @param {string} selectId
   * @param {NumericColumn} column
   * @param {() => void} onChange
   */
  constructor(selectId, column, onChange) {
    this.column = column;
    mountColumnSelect(selectId, column, (selectedColumn) => {
      this.column = selectedColumn;
      onChange();
    });
  }

  /**
   * @param {Row[]} rows
   * @param {number} startPixel
   * @param {number} endPixel
   */
  fitRows(rows, startPixel, endPixel) {
    const { minimum, maximum } = rows.length > 0 ? findRange(rows, this.column) : { minimum: 0, maximum: 1 };
    const padding = Math.max(0.01, RANGE_PADDING * (maximum - minimum));
    this.#minimum = minimum - padding;
    this.#maximum = maximum + padding;
    this.#startPixel = startPixel;
    this.#endPixel = endPixel;
  }

  /** @param {number} value */
  locateValue(value) {
    const fraction = (value - this.#minimum) / (this.#maximum - this.#minimum);
    return this.#startPixel + fraction * (this.#endPixel - this.#startPixel);
  }

  listTicks() {
    return listTicks(Math.max(0, this.#minimum), this.#maximum, 3).map((value) => ({
      label: formatTick(value),
      pixel: Math.round(this.locateValue(value)) + 0.5,
    }));
  }

  formatTitle() {
    return `${this.column.title}, ${this.column.isHigherBetter ? "higher" : "lower"} is better`;
  }
}

/** @param {Store} store */
export function mountPlot(store) {
  const surface = new Surface(getElement("plot-canvas", HTMLCanvasElement), drawPlot);
  // A draw fits the range to the new column. Input events can precede the next animation frame, and need that range.
  const xAxis = new Axis("x-axis", DISTANCE, () => surface.drawNow());
  const yAxis = new Axis("y-axis", PRICE, () => surface.drawNow());
  const layer = new TruckLayer(surface, store, (row) => ({
    x: xAxis.locateValue(xAxis.column.getValue(row)),
    y: yAxis.locateValue(yAxis.column.getValue(row)),
  }));
  surface.canvas.addEventListener("click", (event) => store.updateState({ selectedId: layer.findTruckId(event) }));

  /** @param {CanvasRenderingContext2D} context */
  function drawPlot(context) {
    const { rowsById, explained } = store.state;
    const rows = [...rowsById.values(), ...(explained ? [explained.truck] : [])];
    const { left, top } = MARGIN;
    const right = surface.width - MARGIN.right;
    const bottom = surface.height - MARGIN.bottom;
    xAxis.fitRows(rows, left, right);
    yAxis.fitRows(rows, bottom, top);

    context.strokeStyle = getColor("grid");
    context.fillStyle = getColor("muted");
    context.textBaseline = "middle";
    context.textAlign = "right";
    for (const { label, pixel: y } of yAxis.listTicks()) {
      strokeLine(context, [
        { x: left, y },
        { x: right, y },
      ]);
      context.fillText(label, left - 6, y);
    }
    context.textAlign = "center";
    for (const { label, pixel: x } of xAxis.listTicks()) {
      strokeLine(context, [
        { x, y: top },
        { x, y: bottom },
      ]);
      context.fillText(label, x, bottom + 11);
    }
    context.fillText(xAxis.formatTitle(), (left + right) / 2, bottom + 29);
    context.save();
    context.rotate(-Math.PI / 2);
    context.fillText(yAxis.formatTitle(), -(top + bottom) / 2, 14);
    context.restore();

    context.beginPath();
    context.rect(left, 0, surface.width, bottom);
    context.clip();
    layer.drawTrucks(context);
  }
}
