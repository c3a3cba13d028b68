import { fetchJson } from "./api.js";
import { beginDrawing, createHatching, getColor } from "./canvas.js";
import { attachInput, attachTooltip, createElement, getElement, setInput } from "./dom.js";
import { parseNode } from "./parse.js";
import { formatCount } from "./format.js";
import { computeNodeStates, containsTime } from "./snapshot.js";

/** @import { NodeState } from "./snapshot.js" */
/** @import { Store } from "./store.js" */
/** @import { ObserverHistory } from "./types.js" */

const MAX_CELL_SIZE = 88;
const MIN_LABELLED_CELL_SIZE = 26;

/** Draws every node with the status that one observer gave it, and marks what was really true. */
export class ClusterMap {
  #canvas = getElement("map", HTMLCanvasElement);
  #store;
  #requestedObserver = -1;
  /** @type {ObserverHistory | undefined} */
  #history;
  /** @type {NodeState[]} */
  #states = [];
  #layout = { columnCount: 1, width: 1, height: 1 };

  /** @param {Store} store */
  constructor(store) {
    this.#store = store;
    const input = getElement("observer", HTMLInputElement);
    attachInput(input, (text) => store.update({ observer: parseNode(store.run, text) }));
    let beforeClick = store.position;
    this.#canvas.addEventListener("click", (event) => {
      if (event.detail <= 1) {
        beforeClick = store.position;
        this.#select(event);
      }
    });
    this.#canvas.addEventListener("dblclick", (event) => {
      const observer = this.#findNode(event.offsetX, event.offsetY);
      // The first click of the two has replaced the subject, and has made the history's entry.
      store.update(observer < 0 ? {} : { ...beforeClick, observer }, []);
    });
    attachTooltip(this.#canvas, (x, y) => this.#describeNode(this.#findNode(x, y)));
    store.subscribe(async () => {
      const { observer } = store.position;
      if (observer !== this.#requestedObserver) {
        this.#requestedObserver = observer;
        setInput(input, String(observer));
        this.#clear(observer);
        const history = await fetchJson("observer", { node: observer });
        if (history.node === this.#requestedObserver) {
          this.#history = history;
          this.#canvas.ariaBusy = "false";
        }
      }
      this.#render();
    });
  }

  /**
   * Removes the previous observer's table, which must not stand under another's number.
   * @param {number} observer
   */
  #clear(observer) {
    this.#history = undefined;
    this.#states = [];
    this.#canvas.ariaBusy = "true";
    beginDrawing(this.#canvas);
    getElement("map-counts", HTMLElement).replaceChildren();
    getElement("observer-state", HTMLElement).textContent = `Loading the table of node ${observer}`;
  }

  /** @param {MouseEvent} event */
  #select(event) {
    const node = this.#findNode(event.offsetX, event.offsetY);
    if (node >= 0) {
      const nodes = `${this.#store.position.nodes},${node}`;
      this.#store.update(
        event.shiftKey ? { list: "messages", nodes } : { node, actor: "", nodes: String(node) },
      );
    }
  }

  #render() {
    if (!this.#history) {
      return;
    }
    const { run, position } = this.#store;
    this.#states = computeNodeStates(run, this.#history, position.time);
    getElement("observer-state", HTMLElement).textContent = this.#describeObserver(this.#history);
    /** @type {(key: string, isCounted: (state: NodeState) => boolean) => HTMLElement | string} */
    const createKey = (key, isCounted) => {
      const count = this.#states.filter(isCounted).length;
      return count === 0 ? "" : createElement("span", `key ${key}`, `${count} ${key}`);
    };
    getElement("map-counts", HTMLElement).replaceChildren(
      ...["alive", "suspect", "dead", "left", "unknown"].map((key) =>
        createKey(key, (state) => state.status === key),
      ),
      ...["down", "paused"].map((key) => createKey(key, (state) => state.process === key)),
      createKey("missing", (state) => state.isMissing),
    );
    this.#draw(this.#history.node);
  }

  /** @param {ObserverHistory} history */
  #describeObserver(history) {
    const { time } = this.#store.position;
    const { process } = this.#states[history.node];
    if (process === "not recorded") {
      return "Not recorded at this time";
    }
    const [, number, memberCount] = history.views.findLast((view) => view[0] <= time) ?? [0, 0, 0];
    return [
      number === 0 ? "No view" : `View ${number} of ${formatCount(memberCount, "member")}`,
      history.leases.some((lease) => containsTime(lease, time)) ? "leased" : "no lease",
      ...(process === "running" ? [] : [`${process}, so this is its last table`]),
    ].join(" · ");
  }

  /** Chooses the largest cells that fit, preferring rows that hold whole machines. */
  #computeLayout() {
    const { nodeCount, machineCount } = this.#store.run;
    let best = { columnCount: 1, width: 1, height: 1, score: 0 };
    for (let columnCount = 1; columnCount <= Math.min(nodeCount, 200); columnCount++) {
      const width = Math.min(MAX_CELL_SIZE, this.#canvas.clientWidth / columnCount);
      const height = Math.min(
        width,
        this.#canvas.clientHeight / Math.ceil(nodeCount / columnCount),
      );
      const score = height * (columnCount % (nodeCount / machineCount) === 0 ? 1.4 : 1);
      best =
        score >= best.score
          ? { columnCount, width: Math.min(width, 1.3 * height), height, score }
          : best;
    }
    return best;
  }

  /** @param {number} observer */
  #draw(observer) {
    if (this.#canvas.clientWidth === 0) {
      return;
    }
    const context = beginDrawing(this.#canvas);
    const { columnCount, width, height } = (this.#layout = this.#computeLayout());
    const margin = Math.max(0.5, height / 14);
    const hatching = createHatching(context);
    const colors = Object.fromEntries(
      ["alive", "suspect", "dead", "left", "unknown", "background", "text", "accent"].map(
        (name) => [name, getColor(name)],
      ),
    );
    context.textAlign = "center";
    this.#states.forEach((state, node) => {
      const x = (node % columnCount) * width;
      const y = Math.floor(node / columnCount) * height;
      context.beginPath();
      context.roundRect(
        x + margin,
        y + margin,
        width - 2 * margin,
        height - 2 * margin,
        height / 7,
      );
      context.fillStyle = colors[state.status];
      context.globalAlpha = state.status === "alive" ? 0.62 : 1;
      context.fill();
      context.globalAlpha = 1;
      if (state.isMissing) {
        context.fillStyle = hatching;
        context.fill();
      }
      if (node === observer || node === this.#store.position.node) {
        context.strokeStyle = colors[node === observer ? "text" : "accent"];
        context.lineWidth = 2;
        context.stroke();
      }
      const isLabelled = height >= MIN_LABELLED_CELL_SIZE;
      context.fillStyle = context.strokeStyle =
        colors[state.status === "unknown" || state.status === "alive" ? "text" : "background"];
      if (isLabelled) {
        context.fillText(
          String(node),
          x + width / 2,
          y + height * (hasProcessMark(state) ? 0.33 : 0.5),
        );
      }
      drawProcessMark(
        context,
        state,
        x + width / 2,
        y + height * (isLabelled ? 0.67 : 0.5),
        height * (isLabelled ? 0.1 : 0.24),
      );
    });
  }

  /**
   * @param {number} x
   * @param {number} y
   */
  #findNode(x, y) {
    const { columnCount, width, height } = this.#layout;
    const node = Math.floor(y / height) * columnCount + Math.floor(x / width);
    return x < columnCount * width && node in this.#states ? node : -1;
  }

  /** @param {number} node */
  #describeNode(node) {
    if (node < 0) {
      return "";
    }
    const { status, incarnation, process } = this.#states[node];
    const { nodeCount, machineCount } = this.#store.run;
    const machine = Math.floor((node * machineCount) / nodeCount);
    return `node ${node} on machine ${machine}\nseen as ${status} ${incarnation}\n${process === "not recorded" ? "its own state is not recorded" : `really ${process}`}`;
  }
}

/**
 * Draws a cross on a node that is down and two bars on one that is paused.
 * @param {CanvasRenderingContext2D} context
 * @param {NodeState} state
 * @param {number} x
 * @param {number} y
 * @param {number} radius
 */
function drawProcessMark(context, state, x, y, radius) {
  if (!hasProcessMark(state)) {
    return;
  }
  context.beginPath();
  for (const side of [-1, 1]) {
    context.moveTo(x + side * radius * (state.process === "down" ? 1 : 0.6), y - radius);
    context.lineTo(x + side * radius * (state.process === "down" ? -1 : 0.6), y + radius);
  }
  context.lineWidth = 1.5;
  context.stroke();
}

/** @param {NodeState} state */
function hasProcessMark({ process }) {
  return process === "down" || process === "paused";
}
