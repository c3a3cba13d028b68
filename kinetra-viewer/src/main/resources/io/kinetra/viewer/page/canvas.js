/** Drawing that the timeline, the map and the actor chart share. */

import { listTicks } from "./axis.js";

/** @import { Interval, Run } from "./types.js" */

const style = getComputedStyle(document.documentElement);

/** @param {string} name a custom property of style.css, without its dashes */
export function getColor(name) {
  return style.getPropertyValue(`--${name}`);
}

/**
 * Clears the canvas and returns a context in CSS pixels.
 * @param {HTMLCanvasElement} canvas
 */
export function beginDrawing(canvas) {
  canvas.width = canvas.clientWidth * devicePixelRatio;
  canvas.height = canvas.clientHeight * devicePixelRatio;
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  context.scale(devicePixelRatio, devicePixelRatio);
  context.font = "11px Inter, system-ui, sans-serif";
  context.textBaseline = "middle";
  return context;
}

/**
 * Returns the diagonal stripes that mark what is inferred or missing.
 * @param {CanvasRenderingContext2D} context
 * @param {string} color
 */
export function createHatching(context, color = "muted") {
  const tile = new OffscreenCanvas(5, 5);
  const tileContext = /** @type {OffscreenCanvasRenderingContext2D} */ (tile.getContext("2d"));
  tileContext.strokeStyle = getColor(color);
  tileContext.moveTo(0, 5);
  tileContext.lineTo(5, 0);
  tileContext.stroke();
  return /** @type {CanvasPattern} */ (context.createPattern(tile, "repeat"));
}

/** Maps a range of time to the part of a canvas to the right of its labels. */
export class TimeScale {
  /**
   * @param {Interval} range
   * @param {number} left
   * @param {number} right
   */
  constructor(range, left, right) {
    this.range = range;
    this.left = left;
    this.right = right;
    this.nanosPerPixel = Math.max(1, range.endNanos - range.startNanos) / Math.max(1, right - left);
  }

  /** @param {number} nanos */
  toX(nanos) {
    return this.left + (nanos - this.range.startNanos) / this.nanosPerPixel;
  }

  /** @param {number} x */
  toNanos(x) {
    return Math.round(
      this.range.startNanos + (Math.max(x, this.left) - this.left) * this.nanosPerPixel,
    );
  }

  /**
   * Fills the visible part of an interval, at least two pixels wide, and returns that part.
   * @param {CanvasRenderingContext2D} context
   * @param {Interval} interval
   * @param {number} y
   * @param {number} height
   */
  fillInterval(context, interval, y, height) {
    const x = Math.max(this.left, this.toX(interval.startNanos));
    const visibleWidth = Math.min(this.right, this.toX(interval.endNanos)) - x;
    const width = visibleWidth < 0 ? 0 : Math.max(2, visibleWidth);
    context.beginPath();
    context.roundRect(x, y, width, height, 2);
    context.fill();
    return { x, width };
  }

  /**
   * Draws grid lines down to `bottom`, and their times below.
   * @param {CanvasRenderingContext2D} context
   * @param {Run} run
   * @param {number} bottom
   */
  drawAxis(context, run, bottom) {
    context.textAlign = "center";
    for (const { nanos, label } of listTicks(run, this.range, this.nanosPerPixel)) {
      const x = this.toX(nanos);
      context.fillStyle = getColor("raised");
      context.fillRect(Math.round(x), 0, 1, bottom);
      context.fillStyle = getColor("muted");
      if (x + context.measureText(label).width / 2 <= this.right) {
        context.fillText(label, x, bottom + 9);
      }
    }
    context.textAlign = "left";
  }

  /**
   * @param {CanvasRenderingContext2D} context
   * @param {number} nanos
   * @param {number} bottom
   */
  drawCursor(context, nanos, bottom) {
    const x = this.toX(nanos);
    if (x >= this.left && x <= this.right) {
      context.fillStyle = getColor("text");
      context.fillRect(x - 0.75, 0, 1.5, bottom);
      context.fill(new Path2D(`M${x - 5} 0h10l-5 6z`));
    }
  }
}

/**
 * Calls `onSeek` with the pointer's x while it is pressed on the canvas.
 * @param {HTMLCanvasElement} canvas
 * @param {(x: number) => void} onSeek
 */
export function attachSeeking(canvas, onSeek) {
  canvas.addEventListener("pointerdown", (event) => {
    canvas.setPointerCapture(event.pointerId);
    onSeek(event.offsetX);
  });
  canvas.addEventListener("pointermove", (event) => {
    if (canvas.hasPointerCapture(event.pointerId)) {
      onSeek(event.offsetX);
    }
  });
}
