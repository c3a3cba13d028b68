import { encodeParameters } from "./api.js";
import { showProblem } from "./dom.js";
import { parseNode, parseNodes } from "./parse.js";

/** @import { Position, Run } from "./types.js" */

/** The ordinal that stands after all events of one time. */
export const LAST_ORDINAL = 2 ** 31 - 1;

const LISTS = ["cluster", "node", "actor", "messages", "all"];
const SELECTIONS = /** @type {const} */ (["observer", "node", "actor", "panel", "list", "nodes"]);
const MIN_RANGE_NANOS = 1e6;

/** Browsers limit how often a page may replace its address. */
const ADDRESS_DELAY_MILLIS = 150;

/** Holds the position, mirrors it in the address, and tells the panels when it changes. */
export class Store {
  /** @type {(() => void)[]} */
  #listeners = [];
  #addressTimerId = 0;

  /** @param {Run} run */
  constructor(run) {
    this.run = run;
    this.position = this.#parseAddress();
    addEventListener("hashchange", () => {
      this.update(this.#parseAddress(), []);
      // The next Back may come before the timer, which would then overwrite that entry.
      this.#cancelAddressUpdate();
    });
    addEventListener("popstate", () => this.#cancelAddressUpdate());
    addEventListener("resize", () => this.update({}));
  }

  /** @param {() => void} listener called now and after each change */
  subscribe(listener) {
    this.#listeners.push(listener);
    listener();
  }

  /**
   * @param {Partial<Position>} changes
   * @param {readonly (keyof Position)[]} undoableKeys a change of one of them becomes an entry in the browser's history
   */
  update(changes, undoableKeys = SELECTIONS) {
    const next = this.#clamp({ ...this.position, ...changes });
    if (undoableKeys.some((key) => next[key] !== this.position[key])) {
      history.replaceState(null, "", this.formatLink());
      history.pushState(null, "", this.formatLink(next));
    }
    this.position = next;
    this.#listeners.forEach((listener) => listener());
    this.#addressTimerId ||= window.setTimeout(() => {
      this.#addressTimerId = 0;
      history.replaceState(null, "", this.formatLink());
    }, ADDRESS_DELAY_MILLIS);
  }

  #cancelAddressUpdate() {
    clearTimeout(this.#addressTimerId);
    this.#addressTimerId = 0;
  }

  /**
   * Moves to a time, and moves the timeline's range if it does not contain that time.
   * @param {number} time
   * @param {Partial<Position>} changes
   * @param {readonly (keyof Position)[]} undoableKeys
   */
  seek(time, changes = {}, undoableKeys = SELECTIONS) {
    const { from, to } = this.position;
    const shift = time < from || time > to ? time - (from + to) / 2 : 0;
    this.update(
      { time, ordinal: LAST_ORDINAL, from: from + shift, to: to + shift, ...changes },
      undoableKeys,
    );
  }

  /**
   * Seeks to a time that the user has named, so that Back returns to the present one.
   * @param {number} time
   * @param {Partial<Position>} changes
   */
  jumpTo(time, changes = {}) {
    this.seek(time, changes, [...SELECTIONS, "time"]);
  }

  /**
   * Scales the timeline's range around a time.
   * @param {number} factor
   * @param {number} center
   */
  zoom(factor, center) {
    const { from, to } = this.position;
    this.update({ from: center - (center - from) * factor, to: center + (to - center) * factor });
  }

  formatLink(position = this.position) {
    return `${location.origin}${location.pathname}#${encodeParameters({ ...position })}`;
  }

  /** @returns {Position} */
  #parseAddress() {
    const parameters = new URLSearchParams(location.hash.slice(1));
    /** @type {(key: string, fallback: number) => number} */
    const getNumber = (key, fallback) =>
      /^-?\d+$/.test(parameters.get(key) ?? "") ? Number(parameters.get(key)) : fallback;
    /** @type {string[]} */
    const problems = [];
    /** @type {<T>(key: string, parse: (run: Run, text: string) => T, fallback: T) => T} */
    const getNodes = (key, parse, fallback) => {
      const text = parameters.get(key) ?? String(fallback);
      try {
        return text === String(fallback) ? fallback : parse(this.run, text);
      } catch (error) {
        problems.push(`The link's ${key} is ignored. ${/** @type {Error} */ (error).message}`);
        return fallback;
      }
    };
    const position = this.#clamp({
      time: getNumber("time", this.run.faults[0]?.startNanos ?? this.run.endNanos),
      ordinal: getNumber("ordinal", LAST_ORDINAL),
      from: getNumber("from", 0),
      to: getNumber("to", this.run.endNanos),
      observer: getNodes("observer", parseNode, 0),
      node: getNodes("node", parseNode, -1),
      actor: parameters.get("actor") ?? "",
      panel: parameters.get("panel") === "comparison" ? "comparison" : "chains",
      list: parameters.get("list") ?? "",
      nodes: getNodes("nodes", parseNodes, []).join(","),
    });
    showProblem("link", problems.join(" "));
    return position;
  }

  /** @param {Position} position */
  #clamp(position) {
    const { endNanos, nodeCount } = this.run;
    const length = clamp(position.to - position.from, MIN_RANGE_NANOS, endNanos);
    const from = clamp(position.from, 0, endNanos - length);
    const nodes = parseNodes(this.run, position.nodes);
    return {
      ...position,
      time: clamp(position.time, 0, endNanos),
      ordinal: clamp(position.ordinal, 0, LAST_ORDINAL),
      from,
      to: from + length,
      observer: clamp(position.observer, 0, nodeCount - 1),
      node: clamp(position.node, -1, nodeCount - 1),
      list: LISTS.includes(position.list) ? position.list : "cluster",
      nodes: [...new Set(nodes)].join(","),
    };
  }
}

/**
 * @param {number} value
 * @param {number} min
 * @param {number} max
 */
function clamp(value, min, max) {
  return Math.min(max, Math.max(min, Math.round(value) || 0));
}
