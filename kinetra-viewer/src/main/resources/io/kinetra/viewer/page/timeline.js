import { TimeScale, attachSeeking, beginDrawing, createHatching, getColor } from "./canvas.js";
import { attachTooltip, getElement } from "./dom.js";
import { formatClockTime, formatSeconds } from "./format.js";

/** @import { Store } from "./store.js" */
/** @import { Span } from "./types.js" */

const LABEL_WIDTH = 112;
const FAULT_HEIGHT = 44;
const LANE_HEIGHT = 21;
const BAR_WIDTH = 3;
const LANES = [
  { series: "suspicions", label: "Suspicions", color: "suspect" },
  { series: "deaths", label: "Deaths", color: "dead" },
  { series: "views", label: "Views", color: "accent" },
  { series: "actor_changes", label: "Actor changes", color: "alive" },
  { series: "failed_requests", label: "Failed requests", color: "left" },
];
const BOTTOM = FAULT_HEIGHT + LANES.length * LANE_HEIGHT;

/** Draws the faults, the rate of each kind of change, the gaps and the problems over time. */
export class Timeline {
  #canvas = getElement("timeline", HTMLCanvasElement);
  #store;

  /** For each lane, the number of events before each period. */
  #totals;

  /** The faults, divided into rows in which none overlap. @type {Span[][]} */
  #faultRows = [];

  /** @param {Store} store */
  constructor(store) {
    this.#store = store;
    this.#totals = LANES.map(({ series }) => {
      let total = 0;
      return [0, ...store.run.activity[series].map((count) => (total += count))];
    });
    for (const fault of store.run.faults.toSorted(
      (left, right) => left.startNanos - right.startNanos,
    )) {
      const row = this.#faultRows.find((spans) =>
        spans.every((span) => span.endNanos < fault.startNanos),
      );
      row ? row.push(fault) : this.#faultRows.push([fault]);
    }
    attachSeeking(this.#canvas, (x) =>
      store.seek(Math.min(store.position.to, this.#createScale().toNanos(x))),
    );
    attachTooltip(this.#canvas, (x, y) => this.#describe(x, y));
    this.#canvas.addEventListener("wheel", (event) => {
      event.preventDefault();
      store.zoom(Math.exp(event.deltaY / 300), this.#createScale().toNanos(event.offsetX));
    });
    store.subscribe(() => this.#draw());
  }

  /** @param {number} lane */
  #isRecorded(lane) {
    return LANES[lane].series !== "failed_requests" || this.#store.run.transport !== "replay";
  }

  #createScale() {
    const { from, to } = this.#store.position;
    return new TimeScale(
      { startNanos: from, endNanos: to },
      LABEL_WIDTH,
      this.#canvas.clientWidth - 6,
    );
  }

  #draw() {
    if (this.#canvas.clientHeight === 0) {
      return;
    }
    const context = beginDrawing(this.#canvas);
    const scale = this.#createScale();
    scale.drawAxis(context, this.#store.run, BOTTOM);
    context.globalAlpha = 0.35;
    context.fillStyle = createHatching(context);
    new Map(
      this.#store.run.gaps.map((gap) => [
        Math.round(scale.toX(gap.startNanos)) + " " + gap.endNanos,
        gap,
      ]),
    ).forEach((gap) => scale.fillInterval(context, gap, 0, BOTTOM));
    context.globalAlpha = 1;
    this.#drawFaults(context, scale);
    LANES.forEach((_, lane) => this.#drawLane(context, scale, lane));
    const { violations, first_overlaps: overlaps } = this.#store.run.report;
    for (const problem of [...overlaps, ...violations]) {
      context.fillStyle = getColor(problem.invariant ? "dead" : "overlap");
      scale.fillInterval(
        context,
        { startNanos: problem.time_ns, endNanos: problem.time_ns },
        0,
        BOTTOM,
      );
    }
    scale.drawCursor(context, this.#store.position.time, BOTTOM);
  }

  /**
   * @param {CanvasRenderingContext2D} context
   * @param {TimeScale} scale
   */
  #drawFaults(context, scale) {
    context.fillStyle = getColor("muted");
    context.fillText(
      this.#store.run.transport === "replay" ? "Faults (inferred)" : "Faults",
      0,
      FAULT_HEIGHT / 2,
    );
    const height = (FAULT_HEIGHT - 6) / Math.max(2, this.#faultRows.length);
    this.#faultRows.forEach((row, rowIndex) => {
      const y = 5 + rowIndex * height;
      row.forEach((fault, index) => {
        context.fillStyle = getColor("fault");
        const { x, width } = scale.fillInterval(context, fault, y, Math.max(1, height - 2));
        const labelWidth = context.measureText(fault.label).width + 8;
        const nextX = Math.min(scale.right, scale.toX(row[index + 1]?.startNanos ?? Infinity));
        if (height >= 12 && width >= labelWidth) {
          context.fillStyle = getColor("background");
          context.fillText(fault.label, x + 4, y + height / 2 - 1);
        } else if (height >= 12 && width > 0 && x + width + labelWidth < nextX) {
          context.fillText(fault.label, x + width + 4, y + height / 2 - 1);
        }
      });
    });
  }

  /**
   * Draws one series with logarithmic heights, so that single events show beside storms.
   * @param {CanvasRenderingContext2D} context
   * @param {TimeScale} scale
   * @param {number} lane
   */
  #drawLane(context, scale, lane) {
    const baseline = FAULT_HEIGHT + (lane + 1) * LANE_HEIGHT;
    context.fillStyle = getColor("muted");
    context.fillText(LANES[lane].label, 0, baseline - LANE_HEIGHT / 2);
    context.fillStyle = getColor("raised");
    context.fillRect(scale.left, baseline - 1, scale.right - scale.left, 1);
    if (!this.#isRecorded(lane)) {
      context.fillStyle = getColor("muted");
      context.fillText("Not recorded", scale.left + 4, baseline - LANE_HEIGHT / 2);
      return;
    }
    const barCount = Math.max(0, Math.floor((scale.right - scale.left) / BAR_WIDTH));
    const counts = Array.from({ length: barCount }, (_, bar) =>
      this.#countEvents(scale, lane, scale.left + bar * BAR_WIDTH),
    );
    const maxLevel = Math.log1p(Math.max(1, ...counts));
    context.fillStyle = getColor(LANES[lane].color);
    counts.forEach((count, bar) => {
      const height = count && 3 + ((LANE_HEIGHT - 7) * Math.log1p(count)) / maxLevel;
      context.fillRect(
        scale.left + bar * BAR_WIDTH,
        baseline - 1 - height,
        BAR_WIDTH - 0.5,
        height,
      );
    });
  }

  /**
   * Counts the events in the bar that begins at `x`, or in its whole period if that is wider.
   * @param {TimeScale} scale
   * @param {number} lane
   * @param {number} x
   */
  #countEvents(scale, lane, x) {
    const totals = this.#totals[lane];
    const first = Math.floor(scale.toNanos(x) / this.#store.run.activityPeriodNanos);
    const limit = Math.max(
      first + 1,
      Math.floor(scale.toNanos(x + BAR_WIDTH) / this.#store.run.activityPeriodNanos),
    );
    return totals[Math.min(limit, totals.length - 1)] - totals[Math.min(first, totals.length - 1)];
  }

  /**
   * @param {number} x
   * @param {number} y
   */
  #describe(x, y) {
    const scale = this.#createScale();
    if (x < scale.left) {
      return "";
    }
    /** @param {Span} span */
    const isUnderPointer = (span) =>
      scale.toX(span.startNanos) - 3 <= x && x <= scale.toX(span.endNanos) + 3;
    const { faults, gaps } = this.#store.run;
    const lane = Math.floor((y - FAULT_HEIGHT) / LANE_HEIGHT);
    const barX = x - ((x - scale.left) % BAR_WIDTH);
    return [
      `${formatSeconds(scale.toNanos(x))} s ${formatClockTime(this.#store.run, scale.toNanos(x))}`,
      ...(lane in LANES && this.#isRecorded(lane)
        ? [`${LANES[lane].label}: ${this.#countEvents(scale, lane, barX)}`]
        : []),
      ...faults.filter(isUnderPointer).map((fault) => `fault ${fault.index}: ${fault.label}`),
      ...gaps
        .filter(isUnderPointer)
        .slice(0, 3)
        .map((gap) => `missing at node ${gap.index}: ${gap.label}`),
    ].join("\n");
  }
}
