import { fetchJson } from "./api.js";
import { createButton, createElement, getElement } from "./dom.js";
import { formatSeconds, formatTime, formatTimeOfDay } from "./format.js";
import { LAST_ORDINAL } from "./store.js";

/** @import { Store } from "./store.js" */
/** @import { Column, Comparison } from "./types.js" */

/** Shows two activations of the chosen actor side by side: their players, events and state. */
export class ComparisonPanel {
  #container = getElement("comparison", HTMLElement);
  #store;
  #shownKey = "";
  #isLoading = false;

  /** @param {Store} store */
  constructor(store) {
    this.#store = store;
    const button = getElement("compare", HTMLButtonElement);
    button.addEventListener("click", () =>
      store.update(
        this.#container.hidden ? { panel: "comparison", list: "actor" } : { panel: "chains" },
      ),
    );
    store.subscribe(() => {
      const { actor, panel } = store.position;
      button.hidden = !actor;
      this.#container.hidden = !actor || panel !== "comparison";
      getElement("chains", HTMLElement).hidden = !this.#container.hidden;
      button.ariaPressed = String(!this.#container.hidden);
      if (!this.#isLoading) {
        this.#isLoading = true;
        this.#load().finally(() => (this.#isLoading = false));
      }
    });
  }

  #getParameters() {
    const { actor, time, ordinal, list } = this.#store.position;
    // An ordinal counts the events of the chosen list.
    return { name: actor, time, ordinal: list === "actor" ? ordinal : LAST_ORDINAL };
  }

  async #load() {
    while (!this.#container.hidden && this.#shownKey !== JSON.stringify(this.#getParameters())) {
      const parameters = this.#getParameters();
      this.#container.ariaBusy = "true";
      this.#show(await fetchJson("comparison", parameters));
      this.#shownKey = JSON.stringify(parameters);
    }
    this.#container.ariaBusy = "false";
  }

  /** @param {Comparison} comparison */
  #show({ divergenceNanos, divergenceOrdinal, columns }) {
    /** @type {(label: string, className: string, createCell: (column: Column) => HTMLElement) => HTMLElement} */
    const createLine = (label, className, createCell) =>
      createElement("tr", className, createElement("th", "", label), ...columns.map(createCell));
    const paths = [...new Set(columns.flatMap((column) => Object.keys(column.state)))];
    const table = createElement(
      "table",
      "",
      createLine("", "heading", ({ index, host }) =>
        createElement("th", "", `Activation ${index + 1} on node ${host}`),
      ),
      createLine("Players", "players", ({ players }) =>
        createElement("td", "", players.join(", ") || "none so far"),
      ),
      createLine("Events", "", (column) => this.#createEvents(column)),
      columns.some(({ note }) => note)
        ? createLine("State", "note", ({ note }) => createElement("td", "muted", note))
        : "",
      ...paths.map((path) =>
        createLine(
          path,
          new Set(columns.map(({ state }) => state[path])).size > 1 ? "state different" : "state",
          ({ state, changed }) =>
            createElement("td", changed.includes(path) ? "changed" : "", state[path] ?? ""),
        ),
      ),
    );
    this.#container.replaceChildren(
      divergenceNanos < 0
        ? ""
        : createButton(
            "more",
            () =>
              this.#store.jumpTo(divergenceNanos, { ordinal: divergenceOrdinal, list: "actor" }),
            `Go to where they diverge, at ${formatTime(this.#store.run, divergenceNanos)}`,
          ),
      table,
      paths.length > 0
        ? createElement(
            "p",
            "caption",
            "A marked path differs between the two; a bold value changed in the last step.",
          )
        : "",
    );
  }

  /** @param {Column} column */
  #createEvents({ lines }) {
    const current = lines.findLast((line) => !line.isFuture);
    return createElement(
      "td",
      "",
      ...lines.map((line) =>
        createButton(
          `row ${line.isFuture ? "future" : line === current ? "current" : ""}`,
          () => this.#store.seek(line.timeNanos, { ordinal: line.ordinal, list: "actor" }),
          createElement(
            "span",
            "",
            createElement(
              "time",
              "",
              `${formatTimeOfDay(this.#store.run, line.timeNanos) || formatSeconds(line.timeNanos)} `,
            ),
            line.text,
          ),
        ),
      ),
    );
  }
}
