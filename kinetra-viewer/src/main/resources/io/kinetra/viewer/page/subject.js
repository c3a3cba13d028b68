import { ActorChart } from "./actor-chart.js";
import { fetchJson } from "./api.js";
import { createElement, createRow, getElement, revealChild } from "./dom.js";
import { formatCount, formatSeconds, formatTimeOfDay } from "./format.js";

/** @import { Store } from "./store.js" */
/** @import { ActorHistory, Chain } from "./types.js" */

/** Shows the causal chains of the chosen actor or node; with neither chosen, of the observer. */
export class SubjectPanel {
  #container = getElement("chains", HTMLElement);
  #store;
  #chart;
  #subjectKey = "";
  /** @type {ActorHistory | undefined} */
  #history;
  /** @type {{ timeNanos: number, element: HTMLElement }[]} */
  #steps = [];

  /** @param {Store} store */
  constructor(store) {
    this.#store = store;
    this.#chart = new ActorChart(store);
    store.subscribe(async () => {
      await this.#load();
      this.#render();
    });
  }

  async #load() {
    const { actor, observer, node: chosenNode } = this.#store.position;
    const node = chosenNode < 0 ? observer : chosenNode;
    const key = actor ? `Actor ${actor}` : `Node ${node}`;
    if (key === this.#subjectKey) {
      return;
    }
    this.#subjectKey = key;
    this.#container.ariaBusy = "true";
    this.#history = undefined;
    this.#container.replaceChildren();
    getElement("subject-title", HTMLElement).textContent = key;
    const { history, chains, omittedCount } = actor
      ? await fetchJson("actor", { name: actor })
      : { history: undefined, omittedCount: 0, chains: await fetchJson("node", { node }) };
    if (key === this.#subjectKey) {
      this.#history = history?.activations.length ? history : undefined;
      const detail = history
        ? `${formatCount(history.activations.length, "activation")}, ${formatCount(history.overlaps.length, "overlap")}`
        : "why its status changed";
      getElement("subject-title", HTMLElement).replaceChildren(
        key,
        createElement(
          "span",
          "muted",
          ` · ${detail}`,
          omittedCount > 0 ? `; the list omits ${formatCount(omittedCount, "call")}` : "",
        ),
      );
      this.#showChains(chains, node);
      this.#container.ariaBusy = "false";
    }
  }

  /**
   * Lists the steps. A click on one shows the cluster through its node, and its messages with the subject.
   * @param {Chain[]} chains
   * @param {number} node the subject, unless that is an actor
   */
  #showChains(chains, node) {
    this.#steps = [];
    this.#container.replaceChildren(
      chains.length === 0 ? createElement("p", "muted", "The trace holds no such events.") : "",
    );
    for (const [index, chain] of chains.entries()) {
      const subject = this.#history?.activations[index]?.host ?? node;
      this.#container.append(createElement("h3", "", chain.title));
      for (const step of chain.steps) {
        const kind = step.kind.toLowerCase();
        const mark = step.isInferred ? "inferred" : kind === "gap" ? "missing" : "";
        const element = createRow(
          {
            time: formatSeconds(step.timeNanos),
            clock: formatTimeOfDay(this.#store.run, step.timeNanos),
            kind,
            tone: kind,
            text: step.text,
            mark,
          },
          () =>
            this.#store.seek(
              step.timeNanos,
              step.node < 0
                ? {}
                : { observer: step.node, node: subject, nodes: `${step.node},${subject}` },
            ),
        );
        this.#container.append(element);
        this.#steps.push({ timeNanos: step.timeNanos, element });
      }
    }
  }

  #render() {
    getElement("actor-figure", HTMLElement).hidden = !this.#history;
    if (this.#history) {
      this.#chart.draw(this.#history);
    }
    const { time } = this.#store.position;
    const latest = Math.max(
      ...this.#steps.map((step) => (step.timeNanos <= time ? step.timeNanos : -1)),
    );
    const current = this.#steps.find((step) => step.timeNanos === latest)?.element;
    const hasMoved = current && !current.classList.contains("current");
    for (const { timeNanos, element } of this.#steps) {
      element.classList.toggle("future", timeNanos > time);
      element.classList.toggle("current", timeNanos === latest);
    }
    if (hasMoved) {
      revealChild(this.#container, current);
    }
  }
}
