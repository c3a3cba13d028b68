import { TimeScale, attachSeeking, beginDrawing, createHatching, getColor } from "./canvas.js";
import { attachTooltip, getElement } from "./dom.js";
import { formatTime } from "./format.js";

/** @import { Store } from "./store.js" */
/** @import { Activation, ActorHistory, Run } from "./types.js" */

const LABEL_WIDTH = 84;
const LANE_HEIGHT = 30;
const AXIS_HEIGHT = 20;

/** Draws a name's activations, one to a lane, over the timeline's range. */
export class ActorChart {
  #canvas = getElement("actor-chart", HTMLCanvasElement);
  #store;
  /** @type {Activation[]} */
  #lanes = [];

  /** @param {Store} store */
  constructor(store) {
    this.#store = store;
    attachSeeking(this.#canvas, (x) =>
      store.seek(Math.min(store.position.to, this.#createScale().toNanos(x))),
    );
    attachTooltip(this.#canvas, (_, y) =>
      describeActivation(store.run, this.#lanes[Math.floor(y / LANE_HEIGHT)]),
    );
  }

  /** @param {ActorHistory} history */
  draw(history) {
    const { time } = this.#store.position;
    const startedCount = history.activations.filter(
      (activation) => activation.lifetime.startNanos <= time,
    ).length;
    // A low window needs the room for the explanation.
    const laneCount = innerHeight > 800 ? 6 : 3;
    const first = Math.max(
      0,
      Math.min(startedCount - Math.ceil(laneCount / 2), history.activations.length - laneCount),
    );
    this.#lanes = history.activations.slice(first, first + laneCount);
    getElement("hidden-activations", HTMLElement).textContent =
      this.#lanes.length < history.activations.length
        ? `activations ${first + 1} to ${first + this.#lanes.length} of ${history.activations.length}; seek to see the others`
        : "";
    getElement("missing-steps-key", HTMLElement).hidden = !this.#lanes.some(
      ({ replay }) => replay?.stepGaps.length,
    );
    const bottom = this.#lanes.length * LANE_HEIGHT + 4;
    this.#canvas.style.height = `${bottom + AXIS_HEIGHT}px`;
    const context = beginDrawing(this.#canvas);
    const scale = this.#createScale();
    scale.drawAxis(context, this.#store.run, bottom);
    this.#lanes.forEach((activation, lane) => {
      const y = lane * LANE_HEIGHT + 7;
      context.fillStyle = getColor("text");
      context.fillText(`${first + lane + 1}. node ${activation.host}`, 0, y + 8);
      context.fillStyle = createHatching(context);
      scale.fillInterval(context, activation.lifetime, y, 15);
      const overlaps = history.overlaps
        .filter(
          (overlap) => overlap.firstIndex === first + lane || overlap.secondIndex === first + lane,
        )
        .map((overlap) => overlap.interval);
      for (const { color, intervals, offset, height } of [
        { color: "alive", intervals: activation.running, offset: 0, height: 15 },
        { color: "suspect", intervals: activation.suspended, offset: 0, height: 15 },
        { color: "overlap", intervals: overlaps, offset: 0, height: 15 },
        { color: "accent", intervals: activation.leases, offset: 17, height: 3 },
      ]) {
        context.fillStyle = getColor(color);
        intervals.forEach((interval) => scale.fillInterval(context, interval, y + offset, height));
      }
      context.fillStyle = createHatching(context);
      activation.gaps.forEach((gap) => scale.fillInterval(context, gap, y - 3, 26));
      context.fillStyle = createHatching(context, "background");
      activation.replay?.stepGaps.forEach((gap) =>
        scale.fillInterval(context, gap.interval, y, 15),
      );
      const endX = scale.toX(activation.lifetime.endNanos);
      if (activation.ending !== "open" && endX > scale.left) {
        context.fillStyle = getColor("muted");
        context.fillText(activation.ending, endX + 6, y + 8);
      }
    });
    scale.drawCursor(context, time, bottom);
  }

  #createScale() {
    const { from, to } = this.#store.position;
    return new TimeScale(
      { startNanos: from, endNanos: to },
      LABEL_WIDTH,
      this.#canvas.clientWidth - 6,
    );
  }
}

/**
 * @param {Run} run
 * @param {Activation | undefined} activation
 */
function describeActivation(run, activation) {
  if (!activation) {
    return "";
  }
  const { host, fencingToken, lifetime, ending, replay } = activation;
  return [
    `node ${host}, fencing token ${fencingToken}`,
    `${formatTime(run, lifetime.startNanos)} to ${formatTime(run, lifetime.endNanos)}, ${ending}`,
    ...(replay?.stepGaps ?? []).map((gap) => gap.text),
  ].join("\n");
}
