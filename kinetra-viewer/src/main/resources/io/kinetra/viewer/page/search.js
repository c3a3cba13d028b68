import { fetchJson } from "./api.js";
import { createButton, createElement, getElement } from "./dom.js";
import { formatCount } from "./format.js";

/** @import { Store } from "./store.js" */

const TYPING_DELAY_MILLIS = 150;
const MAX_ADDRESS_COUNT = 8;

/**
 * Connects the search field, which takes a node number, or a part of an address or of an actor's name.
 * @param {Store} store
 */
export function attachSearch(store) {
  const form = getElement("search", HTMLFormElement);
  const input = getElement("search-text", HTMLInputElement);
  const suggestions = getElement("suggestions", HTMLElement);
  let timerId = 0;
  /** @type {string | undefined} The text that the suggestions belong to. */
  let suggestedText;
  let selectedIndex = -1;
  let lastAction = Promise.resolve();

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

  /** @type {(node: number, isExact: boolean) => HTMLElement} */
  const createNodeSuggestion = (node, isExact) =>
    createSuggestion(`Node ${node}`, store.run.addresses[node] ?? "", isExact, {
      node,
      actor: "",
      ...(store.position.list === "actor" && { list: "node" }),
      nodes: String(node),
    });

  /** @param {string} text a number alone names a node, and no port */
  function suggestAddresses(text) {
    const { addresses } = store.run;
    const nodes = addresses.includes(text)
      ? [addresses.indexOf(text)]
      : [...addresses.keys()].filter((node) => /[.:]/.test(text) && addresses[node].includes(text));
    return nodes
      .slice(0, MAX_ADDRESS_COUNT)
      .map((node) => createNodeSuggestion(node, addresses[node] === text));
  }

  async function suggest() {
    clearTimeout(timerId);
    const text = input.value.trim();
    const matches = await fetchJson("search", { text });
    if (text !== input.value.trim()) {
      return;
    }
    const node = Number(/^\s*(?:node\s*)?(\d+)\s*$/i.exec(text)?.[1] ?? NaN);
    const hasExactMatch = matches.some((match) => match.isExact);
    const choices = [
      ...(node < store.run.nodeCount ? [createNodeSuggestion(node, true)] : []),
      ...suggestAddresses(text.toLowerCase()),
      ...matches.map(({ name, activationCount, isExact }) =>
        createSuggestion(
          name,
          formatCount(activationCount, "activation"),
          isExact || (!hasExactMatch && name.toLowerCase() === text.toLowerCase()),
          {
            actor: name,
            list: "actor",
          },
        ),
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
    suggestedText = text;
    markSelection();
  }

  /**
   * Keeps keys in order while one of them waits for the server.
   * @param {() => Promise<void>} action
   */
  function enqueueAction(action) {
    lastAction = lastAction.then(action, action);
  }

  function markSelection() {
    suggestions.querySelectorAll("button").forEach((button, index) => {
      button.role = "option";
      button.id = `suggestion-${index}`;
      button.ariaSelected = String(index === selectedIndex);
    });
    input.setAttribute(
      "aria-activedescendant",
      selectedIndex < 0 ? "" : `suggestion-${selectedIndex}`,
    );
    suggestions.querySelector('[aria-selected="true"]')?.scrollIntoView({ block: "nearest" });
  }

  /** @param {1 | -1} direction */
  async function moveSelection(direction) {
    if (suggestions.hidden || suggestedText !== input.value.trim()) {
      await suggest();
    }
    // The positions are the field itself, which is -1, and the suggestions.
    const positionCount = suggestions.querySelectorAll("button").length + 1;
    selectedIndex = ((selectedIndex + 1 + direction + positionCount) % positionCount) - 1;
    markSelection();
  }

  async function chooseSuggestion() {
    await suggest();
    // A part of a name, or a text with two meanings, leaves the choice to the user.
    const chosen = suggestions.querySelectorAll(
      selectedIndex < 0 ? "button.exact" : '[aria-selected="true"]',
    );
    if (chosen.length === 1) {
      /** @type {HTMLElement} */ (chosen[0]).click();
    }
  }

  input.addEventListener("focus", suggest);
  input.addEventListener("keydown", (event) => {
    if (event.key === "ArrowDown" || event.key === "ArrowUp") {
      event.preventDefault();
      enqueueAction(() => moveSelection(event.key === "ArrowDown" ? 1 : -1));
    } else if (event.key === "Escape") {
      input.blur();
    }
  });
  input.addEventListener("blur", () => (selectedIndex = -1));
  input.addEventListener("input", () => {
    selectedIndex = -1;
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
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    enqueueAction(chooseSuggestion);
  });
  addEventListener("keydown", (event) => {
    if (event.key === "/" && !(event.target instanceof HTMLInputElement)) {
      event.preventDefault();
      input.select();
      input.focus();
    }
  });
}
