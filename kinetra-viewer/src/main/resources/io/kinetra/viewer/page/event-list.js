import { fetchJson } from "./api.js";
import {
  attachInput,
  createButton,
  createElement,
  createRow,
  getElement,
  revealChild,
  setInput,
} from "./dom.js";
import { formatSeconds, formatTime, formatTimeOfDay } from "./format.js";
import { parseNodes } from "./parse.js";

/** @import { Store } from "./store.js" */
/** @import { EventPage, Row } from "./types.js" */

/** The next page is fetched when this few rows remain, so that stepping does not wait for it. */
const PREFETCH_ROW_COUNT = 70;

/** Lists the events around the position, and steps through them. */
export class EventList {
  #container = getElement("events", HTMLElement);
  #store;
  /** @type {EventPage} */
  #page = { rows: [], fromNanos: 0, toNanos: 0 };
  #pageKey = "";
  #pageTime = -1;
  #pageRowIndex = -1;
  /** @type {HTMLElement[]} */
  #elements = [];
  /** @type {Promise<void> | undefined} */
  #loading;

  /** @param {Store} store */
  constructor(store) {
    this.#store = store;
    const nodes = getElement("nodes", HTMLInputElement);
    attachInput(nodes, (text) => store.update({ nodes: parseNodes(store.run, text).join(",") }));
    const tabs = [...getElement("lists", HTMLElement).querySelectorAll("button")];
    tabs.forEach((tab) =>
      tab.addEventListener("click", () => store.update({ list: tab.dataset.list })),
    );
    store.subscribe(() => {
      const { list } = store.position;
      tabs.forEach((tab) => (tab.ariaPressed = String(tab.dataset.list === list)));
      nodes.hidden = list !== "messages" && list !== "all";
      if (document.activeElement !== nodes) {
        setInput(nodes, store.position.nodes);
      }
      this.#highlight();
      this.#loading ??= this.#load().finally(() => (this.#loading = undefined));
    });
  }

  /**
   * Moves to the next or previous event, or as far as the server has searched without finding one.
   * @param {1 | -1} direction
   */
  async step(direction) {
    if (!this.#isCovered() || !this.#findNeighbor(direction)) {
      await this.#loading;
    }
    const row = this.#findNeighbor(direction);
    const limit = direction > 0 ? this.#page.toNanos : this.#page.fromNanos;
    if (row) {
      this.#store.seek(row.timeNanos, { ordinal: row.ordinal });
    } else if (limit > 0 && limit <= this.#store.run.endNanos) {
      this.#store.seek(limit);
    }
  }

  /**
   * @param {1 | -1} direction
   * @returns {Row | undefined}
   */
  #findNeighbor(direction) {
    const index = this.#findRowIndex();
    const isOnRow = this.#page.rows[index]?.timeNanos === this.#store.position.time;
    return this.#page.rows[direction < 0 && !isOnRow ? index : index + direction];
  }

  #getParameters() {
    const { list, observer, actor, nodes } = this.#store.position;
    const isScanned = list === "messages" || list === "all";
    return {
      list,
      node: list === "node" ? observer : 0,
      name: list === "actor" ? actor : "",
      nodes: isScanned ? nodes : "",
    };
  }

  /** Returns the index of the last row at or before the position, or -1. */
  #findRowIndex({ time, ordinal } = this.#store.position) {
    return this.#page.rows.findLastIndex(
      (row) => row.timeNanos < time || (row.timeNanos === time && row.ordinal <= ordinal),
    );
  }

  #isCovered() {
    const { time } = this.#store.position;
    const isInside =
      time === this.#pageTime || (time + 1 >= this.#page.fromNanos && time <= this.#page.toNanos);
    return isInside && this.#pageKey === JSON.stringify(this.#getParameters());
  }

  #isNearEdge() {
    const { rows, fromNanos, toNanos } = this.#page;
    const { time } = this.#store.position;
    const index = this.#findRowIndex();
    const isMovingBack = index < this.#pageRowIndex || (time <= fromNanos && time < this.#pageTime);
    const isMovingForward =
      index > this.#pageRowIndex || (time >= toNanos && time > this.#pageTime);
    return (
      (isMovingBack && fromNanos > 0 && index < PREFETCH_ROW_COUNT) ||
      (isMovingForward &&
        toNanos <= this.#store.run.endNanos &&
        rows.length - index < PREFETCH_ROW_COUNT)
    );
  }

  async #load() {
    while (!this.#isCovered() || this.#isNearEdge()) {
      const { position } = this.#store;
      const { time, ordinal } = position;
      const parameters = this.#getParameters();
      this.#container.ariaBusy = "true";
      this.#page = await fetchJson("events", { ...parameters, time, ordinal });
      this.#pageKey = JSON.stringify(parameters);
      this.#pageTime = time;
      this.#pageRowIndex = this.#findRowIndex(position);
      this.#showPage();
    }
    this.#container.ariaBusy = "false";
  }

  #showPage() {
    const { rows, fromNanos, toNanos } = this.#page;
    this.#elements = rows.map((row) => {
      const isMissing = row.type === "gap" || row.text.endsWith("payload not recorded");
      const mark = row.isInferred ? "inferred" : isMissing ? "missing" : "";
      const content = {
        time: formatSeconds(row.timeNanos, 6),
        clock: formatTimeOfDay(this.#store.run, row.timeNanos),
        kind: row.type,
        tone: row.tone,
        text: row.text,
        mark,
      };
      return createRow(content, () => this.#store.seek(row.timeNanos, { ordinal: row.ordinal }));
    });
    /** @type {(label: string, nanos: number) => HTMLElement} */
    const createMore = (label, nanos) =>
      createButton(
        "more",
        () => this.#store.seek(nanos),
        `${label} ${formatTime(this.#store.run, nanos)}`,
      );
    this.#container.replaceChildren(
      fromNanos > 0 ? createMore("Look before", fromNanos) : "",
      ...this.#elements,
      rows.length === 0 ? createElement("p", "muted", "No such events here.") : "",
      toNanos <= this.#store.run.endNanos ? createMore("Look after", toNanos) : "",
    );
    this.#highlight();
  }

  #highlight() {
    const index = this.#findRowIndex();
    this.#elements.forEach((element, position) => {
      element.classList.toggle("future", position > index);
      element.classList.toggle("current", position === index);
    });
    const row = this.#page.rows[index];
    const details = getElement("event-details", HTMLElement);
    details.hidden = row?.timeNanos !== this.#store.position.time;
    details.textContent = details.hidden ? "" : formatDetails(row);
    if (this.#elements.length > 0) {
      revealChild(this.#container, this.#elements[Math.max(0, index)]);
    }
  }
}

/** @param {Row} row */
function formatDetails({ type, json }) {
  if (type === "exception") {
    return JSON.parse(json).stack_trace;
  } else if (type !== "step") {
    // Parsing would round 64-bit numbers, so the text is only broken into lines.
    return json.replaceAll('{"type"', '\n  {"type"').replaceAll(',"', ', "');
  }
  const { index, input, outputs, state, changes, exception, difference } = JSON.parse(json);
  return [
    `#${index} ${input}`,
    ...[difference, exception].filter(Boolean),
    ...outputs.map((/** @type {string} */ output) => `→ ${output}`),
    ...Object.entries(state ?? changes).map(([path, value]) => `${path} = ${value || "absent"}`),
  ].join("\n");
}
