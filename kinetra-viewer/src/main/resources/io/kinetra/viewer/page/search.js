import { fetchJson } from "./api.js";
import { createButton, createElement, getElement } from "./dom.js";
import { formatCount } from "./format.js";

/** @import { Store } from "./store.js" */

const TYPING_DELAY_MILLIS = 150;

/**
 * Connects the search field, which takes a node number or a part of an actor's name.
 * @param {Store} store
 */
export function attachSearch(store) {
  const form = getElement("search", HTMLFormElement);
  const input = getElement("search-text", HTMLInputElement);
  const suggestions = getElement("suggestions", HTMLElement);
  let timerId = 0;

  /** @type {(label: string, detail: string, isExact: boolean, changes: Parameters<Store["update"]>[0]) => HTMLElement} */
  const createSuggestion = (label, detail, isExact, changes) =>
    createButton(
      isExact ? "exact" : "",
      () => {
        store.update(changes);
        /** @type {HTMLElement} */ (document.activeElement).blur();
        suggestions.hidden = true;
      },
      createElement("span", "", label),
      createElement("span", "muted", detail),
    );

  async function suggest() {
    clearTimeout(timerId);
    const text = input.value.trim();
    const matches = await fetchJson("search", { text });
    if (text !== input.value.trim()) {
      return;
    }
    const node = Number(/^\s*(?:node\s*)?(\d+)\s*$/i.exec(text)?.[1] ?? NaN);
    const choices = [
      ...(node < store.run.nodeCount
        ? [createSuggestion(`Node ${node}`, "", true, { node, actor: "", nodes: String(node) })]
        : []),
      ...matches.map(({ name, activationCount, isExact }) =>
        createSuggestion(name, formatCount(activationCount, "activation"), isExact, {
          actor: name,
          list: "actor",
        }),
      ),
    ];
    const hint =
      node >= store.run.nodeCount
        ? `There is no node ${node}.`
        : choices.length === 0
          ? "No such actor or node."
          : "";
    suggestions.replaceChildren(hint && createElement("p", "muted", hint), ...choices);
    suggestions.hidden = document.activeElement !== input;
  }

  input.addEventListener("focus", suggest);
  input.addEventListener("input", () => {
    clearTimeout(timerId);
    timerId = window.setTimeout(suggest, TYPING_DELAY_MILLIS);
  });
  // Keeping the focus in the field stops the list from closing before a click on it completes.
  suggestions.addEventListener("pointerdown", (event) => event.preventDefault());
  form.addEventListener(
    "focusout",
    (event) =>
      (suggestions.hidden = !form.contains(/** @type {Node | null} */ (event.relatedTarget))),
  );
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    await suggest();
    // A part of a name, or a text with two meanings, leaves the choice to the user.
    const exact = suggestions.querySelectorAll("button.exact");
    if (exact.length === 1) {
      /** @type {HTMLElement} */ (exact[0]).click();
    }
  });
  addEventListener("keydown", (event) => {
    if (event.key === "/" && !(event.target instanceof HTMLInputElement)) {
      event.preventDefault();
      input.select();
      input.focus();
    }
  });
}
