/** @import {Viewport} from "./viewport.js" */
import { clampValue, listTicks, projectPosition, unprojectPoint, wrapOffset } from "../model/geometry.js";
import { getColor, strokeLine } from "../view/surface.js";
import { CITIES } from "./cities.js";
import { STATE_OUTLINES } from "./state-outlines.js";

/** The outlines are accurate to a few miles, so they fade out between these scales. */
const OUTLINE_FADE_START_SCALE = 2 ** 17;
const OUTLINE_FADE_END_SCALE = 2 ** 19;
const MIN_LABEL_DISTANCE = { x: 96, y: 30 };
const MIN_CITY_SCALE = 2 ** 11;

const RINGS = STATE_OUTLINES.map(decodeRing);
const CITY_POINTS = CITIES.map(([name, lat, lon]) => ({ name, ...projectPosition({ lat, lon }) }));

/**
 * @param {CanvasRenderingContext2D} context
 * @param {Viewport} viewport
 */
export function drawBasemap(context, viewport) {
  drawOutlines(context, viewport);
  drawGraticule(context, viewport);
  if (viewport.scale >= MIN_CITY_SCALE) {
    drawCities(context, viewport);
  }
}

/** @param {number[]} deltas Longitude and latitude pairs in hundredths of a degree, each relative to the previous. */
function decodeRing(deltas) {
  let lon = 0;
  let lat = 0;
  return Array.from({ length: deltas.length / 2 }, (_, index) => {
    lon += deltas[2 * index];
    lat += deltas[2 * index + 1];
    return projectPosition({ lat: lat / 100, lon: lon / 100 });
  });
}

/**
 * @param {CanvasRenderingContext2D} context
 * @param {Viewport} viewport
 */
function drawOutlines(context, viewport) {
  const { scale, size } = viewport;
  context.fillStyle = getColor("land");
  context.fillRect(0, 0, size.width, size.height);
  const opacity = (OUTLINE_FADE_END_SCALE - scale) / (OUTLINE_FADE_END_SCALE - OUTLINE_FADE_START_SCALE);
  if (opacity <= 0) {
    return;
  }
  context.globalAlpha = Math.min(1, opacity);
  context.fillStyle = getColor("water");
  context.fillRect(0, 0, size.width, size.height);
  const path = new Path2D();
  for (const ring of RINGS) {
    // A ring wraps as a whole. Wrapping each vertex would draw edges across the map.
    const start = viewport.convertToPixel(ring[0]);
    path.moveTo(start.x, start.y);
    for (const { x, y } of ring) {
      path.lineTo(start.x + wrapOffset(x - ring[0].x) * scale, start.y + (y - ring[0].y) * scale);
    }
  }
  context.fillStyle = getColor("land");
  context.fill(path);
  context.strokeStyle = getColor("outline");
  context.lineWidth = 0.7;
  context.stroke(path);
  context.globalAlpha = 1;
}

/**
 * @param {CanvasRenderingContext2D} context
 * @param {Viewport} viewport
 */
function drawGraticule(context, viewport) {
  const { width, height } = viewport.size;
  const topLeft = viewport.convertFromPixel({ x: 0, y: 0 });
  const bottomRight = viewport.convertFromPixel({ x: width, y: height });
  context.strokeStyle = getColor("grid");
  context.fillStyle = getColor("muted");
  context.lineWidth = 1;
  for (const lon of listTicks(topLeft.x * 360, bottomRight.x * 360, width / 220)) {
    const x = (lon / 360 - topLeft.x) * viewport.scale;
    strokeLine(context, [
      { x, y: 0 },
      { x, y: height },
    ]);
    context.fillText(formatDegrees(wrapOffset(lon / 360) * 360, "E", "W"), x + 3, height - 34);
  }
  const [south, north] = [bottomRight, topLeft].map((point) => clampValue(unprojectPoint(point).lat, -85, 85));
  for (const lat of north > south ? listTicks(south, north, height / 200) : []) {
    const { y } = viewport.convertToPixel(projectPosition({ lat, lon: 0 }));
    strokeLine(context, [
      { x: 0, y },
      { x: width, y },
    ]);
    context.fillText(formatDegrees(lat, "N", "S"), 4, y - 3);
  }
}

/**
 * @param {number} degrees
 * @param {string} positiveSuffix
 * @param {string} negativeSuffix
 */
function formatDegrees(degrees, positiveSuffix, negativeSuffix) {
  return `${Number(Math.abs(degrees).toFixed(5))}°${degrees < 0 ? negativeSuffix : positiveSuffix}`;
}

/**
 * Skips a city that is too near to an earlier one. Cities outside the viewport count, so labels are stable in a pan.
 * @param {CanvasRenderingContext2D} context
 * @param {Viewport} viewport
 */
function drawCities(context, viewport) {
  /** @type {{x: number, y: number}[]} */
  const labeledPixels = [];
  context.fillStyle = getColor("muted");
  context.strokeStyle = getColor("land");
  context.lineWidth = 3;
  context.lineJoin = "round";
  for (const city of CITY_POINTS) {
    const { x, y } = viewport.convertToPixel(city);
    if (
      labeledPixels.every(
        (other) => Math.abs(other.x - x) > MIN_LABEL_DISTANCE.x || Math.abs(other.y - y) > MIN_LABEL_DISTANCE.y,
      )
    ) {
      labeledPixels.push({ x, y });
      context.fillRect(x - 1.5, y - 1.5, 3, 3);
      context.strokeText(city.name, x + 5, y + 4);
      context.fillText(city.name, x + 5, y + 4);
    }
  }
}
