/** @import {Point} from "../model/geometry.js" */
/** @import {Store} from "../model/store.js" */
import { formatInteger, formatTruckCount } from "../model/columns.js";
import {
  EARTH_RADIUS_MILES,
  clampValue,
  computeDestination,
  findRoundStep,
  projectPosition,
  unprojectPoint,
} from "../model/geometry.js";
import { isSameQuery } from "../model/query.js";
import { getElement, setText } from "../view/dom.js";
import { Surface, getColor } from "../view/surface.js";
import { TruckLayer } from "../view/truck-layer.js";
import { drawBasemap } from "./basemap.js";
import { addDragListener } from "./drag.js";
import { Viewport } from "./viewport.js";

const PAN_STEP = 60;
const PICKUP_STEP = 6;
const WHEEL_PIXELS_PER_DOUBLING = 250;
const WHEEL_PIXELS_PER_LINE = 33;
const MAX_SCALE_BAR_WIDTH = 130;
const FEET_PER_MILE = 5280;
const CIRCLE_SEGMENT_COUNT = 180;

/** @type {Partial<Record<string, Point>>} */
const DIRECTIONS_BY_KEY = {
  ArrowLeft: { x: -1, y: 0 },
  ArrowRight: { x: 1, y: 0 },
  ArrowUp: { x: 0, y: -1 },
  ArrowDown: { x: 0, y: 1 },
};

/** The map: its viewport, its controls and the pickup marker. */
export class MapView {
  #store;
  #layer;
  #marker = getElement("pickup", HTMLButtonElement);
  #basemap = new Surface(getElement("basemap", HTMLCanvasElement), (context) => this.#drawBasemap(context));
  #surface = new Surface(getElement("map-trucks", HTMLCanvasElement), (context) => this.#drawTrucks(context));
  /** @type {Viewport} */
  #viewport = new Viewport(this.#basemap);
  #isFitted = false;
  /** Whether the view is as it was fitted to the answer. It then follows trucks that appear outside it. */
  #followsAnswer = false;
  /** @type {number | undefined} */
  #shownRadiusMiles;
  #shownPickup = { lat: NaN, lon: NaN };
  /** @type {string | null} */
  #followedId = null;
  /** @type {string | null} */
  #clickedId = null;

  /** @param {Store} store */
  constructor(store) {
    this.#store = store;
    this.#layer = new TruckLayer(this.#surface, store, (row) => this.#viewport.convertToPixel(row));
    this.#addViewportControls();
    this.#addPickupControls();
    store.observeState(["query"], () => this.#followQuery());
    store.observeState(["explained"], () => this.#followExplanation());
    store.observeState(["answeredQuery"], () => this.#surface.requestDraw());
    store.observeState(["rowsById"], () => {
      if (this.#followsAnswer && this.#countHiddenTrucks() > 0) {
        this.#isFitted = false;
      }
    });
  }

  /** Fits the view to a new radius, and to a pickup that was not set on the map. */
  #followQuery() {
    const { pickup, max_distance_miles } = this.#store.state.query;
    const isNewPickup = pickup.lat !== this.#shownPickup.lat || pickup.lon !== this.#shownPickup.lon;
    if (isNewPickup || max_distance_miles !== this.#shownRadiusMiles || this.#followsAnswer) {
      this.#shownPickup = pickup;
      this.#shownRadiusMiles = max_distance_miles;
      this.#isFitted = false;
    }
    this.#revealPoint(projectPosition(pickup));
    this.#placeMarker();
    this.#surface.requestDraw();
  }

  /** Shows a newly explained truck with its rivals. A truck that was clicked on the map keeps the view if they all fit. */
  #followExplanation() {
    const { explained, selectedId, query } = this.#store.state;
    if (selectedId === null) {
      this.#followedId = null;
    }
    if (!explained || explained.truck.id === this.#followedId) {
      return;
    }
    this.#followedId = explained.truck.id;
    const points = [explained.truck, ...explained.rivals];
    if (this.#followedId !== this.#clickedId || !points.every((point) => this.#isVisible(point))) {
      this.#viewport.fitPoints(projectPosition(query.pickup), points);
      this.#onViewportChange();
    }
  }

  #addViewportControls() {
    const { canvas } = this.#surface;
    addDragListener(canvas, {
      onDrag: (deltaX, deltaY) => this.#panMap(-deltaX, -deltaY),
      onClick: (event) => {
        const [previousId, clickedId] = [this.#store.state.selectedId, this.#layer.findTruckId(event)];
        return {
          apply: () => this.#store.updateState({ selectedId: (this.#clickedId = clickedId) }),
          undo: () => this.#store.updateState({ selectedId: previousId }),
        };
      },
    });
    canvas.addEventListener("keydown", (event) => this.#onMapKeyDown(event));
    getElement("map", HTMLElement).addEventListener("wheel", (event) => this.#onWheel(event), { passive: false });
    getElement("zoom-in", HTMLElement).addEventListener("click", () => this.#zoomMap(2));
    getElement("zoom-out", HTMLElement).addEventListener("click", () => this.#zoomMap(0.5));
    getElement("zoom-fit", HTMLElement).addEventListener("click", () => this.#fitAnswer());
    getElement("hidden-trucks", HTMLElement).addEventListener("click", () => this.#fitAnswer([]));
  }

  #addPickupControls() {
    const { canvas } = this.#surface;
    canvas.addEventListener("dblclick", (event) => this.#setPickup(this.#surface.locateEvent(event)));
    addDragListener(this.#marker, { onDrag: (deltaX, deltaY) => this.#movePickup(deltaX, deltaY) });
    this.#marker.addEventListener("keydown", (event) => {
      const direction = DIRECTIONS_BY_KEY[event.key];
      if (direction) {
        event.preventDefault();
        this.#revealPoint(projectPosition(this.#store.state.query.pickup));
        const step = event.shiftKey ? PAN_STEP : PICKUP_STEP;
        this.#movePickup(direction.x * step, direction.y * step);
      }
    });
  }

  /** @param {KeyboardEvent} event */
  #onMapKeyDown(event) {
    if (event.ctrlKey || event.metaKey || event.altKey) {
      return;
    }
    const direction = DIRECTIONS_BY_KEY[event.key];
    const zoomFactor = { "+": 2, "=": 2, "-": 0.5 }[event.key];
    if (direction) {
      event.preventDefault();
      this.#panMap(direction.x * PAN_STEP, direction.y * PAN_STEP);
    } else if (zoomFactor) {
      this.#zoomMap(zoomFactor);
    } else if (event.key === "Enter") {
      this.#setPickup(this.#viewport.getCenterPixel());
    }
  }

  /** @param {WheelEvent} event */
  #onWheel(event) {
    event.preventDefault();
    const pixels = event.deltaY * (event.deltaMode === WheelEvent.DOM_DELTA_PIXEL ? 1 : WHEEL_PIXELS_PER_LINE);
    this.#zoomMap(2 ** (-pixels / WHEEL_PIXELS_PER_DOUBLING), this.#surface.locateEvent(event));
  }

  /**
   * @param {number} deltaX
   * @param {number} deltaY
   */
  #movePickup(deltaX, deltaY) {
    const { x, y } = this.#locatePickup();
    const { width, height } = this.#surface;
    this.#setPickup({ x: clampValue(x + deltaX, 1, width - 1), y: clampValue(y + deltaY, 1, height - 1) });
  }

  /** @param {Point} pixel */
  #setPickup(pixel) {
    const { lat, lon } = unprojectPoint(this.#viewport.convertFromPixel(pixel));
    // One digit finer than a pixel.
    const digitCount = Math.ceil(Math.log10(this.#viewport.scale / 360)) + 1;
    const pickup = { lat: Number(lat.toFixed(digitCount)), lon: Number(lon.toFixed(digitCount)) };
    this.#shownPickup = pickup;
    this.#followsAnswer = false;
    this.#store.updateState({ query: { ...this.#store.state.query, pickup } });
  }

  #locatePickup() {
    return this.#viewport.convertToPixel(projectPosition(this.#store.state.query.pickup));
  }

  /**
   * @param {number} deltaX
   * @param {number} deltaY
   */
  #panMap(deltaX, deltaY) {
    this.#viewport.panByPixels(deltaX, deltaY);
    this.#onViewportChange();
  }

  /**
   * @param {number} factor
   * @param {Point} [anchor]
   */
  #zoomMap(factor, anchor) {
    this.#viewport.zoomByFactor(factor, anchor);
    this.#onViewportChange();
  }

  /** @param {Point[]} [circlePoints] If there are any, the view fits those instead of the trucks. */
  #fitAnswer(circlePoints = this.#listCirclePoints()) {
    const { query, rowsById } = this.#store.state;
    this.#viewport.fitPoints(projectPosition(query.pickup), circlePoints.length > 0 ? circlePoints : rowsById.values());
    this.#onViewportChange();
    // The whole world may be wider than the map.
    this.#followsAnswer = circlePoints.length === 0 && this.#countHiddenTrucks() === 0;
  }

  #countHiddenTrucks() {
    return [...this.#store.state.rowsById.values()].filter((row) => !this.#isVisible(row)).length;
  }

  /** @param {Point} point */
  #isVisible(point) {
    return this.#viewport.containsPixel(this.#viewport.convertToPixel(point));
  }

  /** @param {Point} point */
  #revealPoint(point) {
    if (this.#surface.width > 0 && !this.#isVisible(point)) {
      this.#viewport.center = point;
      this.#basemap.requestDraw();
    }
  }

  #onViewportChange() {
    this.#isFitted = true;
    this.#followsAnswer = false;
    this.#basemap.requestDraw();
    this.#surface.requestDraw();
  }

  #placeMarker() {
    const { x, y } = this.#locatePickup();
    this.#marker.style.left = `${x}px`;
    this.#marker.style.top = `${y}px`;
  }

  /** @param {CanvasRenderingContext2D} context */
  #drawBasemap(context) {
    drawBasemap(context, this.#viewport);
    this.#placeMarker();
    const milesPerPixel = this.#viewport.computeMilesPerPixel();
    const isInFeet = milesPerPixel * MAX_SCALE_BAR_WIDTH < 1;
    const unitsPerPixel = milesPerPixel * (isInFeet ? FEET_PER_MILE : 1);
    const length = findRoundStep(unitsPerPixel * MAX_SCALE_BAR_WIDTH);
    const scaleBar = getElement("scale-bar", HTMLElement);
    scaleBar.style.width = `${length / unitsPerPixel}px`;
    setText(scaleBar, `${formatInteger(length)} ${isInFeet ? "ft" : "mi"}`);
  }

  /** @param {CanvasRenderingContext2D} context */
  #drawTrucks(context) {
    const { query, answeredQuery, rowsById } = this.#store.state;
    const hasExtent = rowsById.size > 0 || query.max_distance_miles !== undefined;
    if (!this.#isFitted && isSameQuery(query, answeredQuery) && hasExtent) {
      this.#fitAnswer();
    } else if (!this.#isFitted) {
      this.#revealPoint(projectPosition(query.pickup));
    }
    this.#drawDistanceLimit(context);
    this.#layer.drawTrucks(context);
    const hiddenCount = this.#countHiddenTrucks();
    const note = getElement("hidden-trucks", HTMLElement);
    note.hidden = hiddenCount === 0;
    setText(note, `${formatTruckCount(hiddenCount)} outside the map`);
  }

  /** Returns the outline of the distance limit, or nothing if there is none. */
  #listCirclePoints() {
    const { pickup, max_distance_miles = Infinity } = this.#store.state.query;
    const length = max_distance_miles < Math.PI * EARTH_RADIUS_MILES ? CIRCLE_SEGMENT_COUNT + 1 : 0;
    return Array.from({ length }, (_, index) =>
      projectPosition(computeDestination(pickup, (2 * Math.PI * index) / CIRCLE_SEGMENT_COUNT, max_distance_miles)),
    );
  }

  /** @param {CanvasRenderingContext2D} context */
  #drawDistanceLimit(context) {
    const path = new Path2D();
    let previousX = NaN;
    for (const point of this.#listCirclePoints()) {
      const { x, y } = this.#viewport.convertToPixel(point);
      if (Math.abs(x - previousX) < this.#viewport.scale / 2) {
        path.lineTo(x, y);
      } else {
        path.moveTo(x, y);
      }
      previousX = x;
    }
    context.strokeStyle = getColor("pickup");
    context.stroke(path);
  }
}
