/** Helpers for elements. Text from a trace enters the page only as text nodes, never as markup. */

/**
 * @template {HTMLElement} T
 * @param {string} id
 * @param {new () => T} type
 * @returns {T}
 */
export function getElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) {
    throw new Error(`the page has no ${type.name} with id=${id}`);
  }
  return element;
}

/**
 * @template {keyof HTMLElementTagNameMap} K
 * @param {K} tag
 * @param {string} className
 * @param {...(Node | string)} children
 */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * @param {string} className
 * @param {() => void} onClick
 * @param {...(Node | string)} children
 */
export function createButton(className, onClick, ...children) {
  const button = createElement("button", className, ...children);
  button.type = "button";
  button.addEventListener("click", onClick);
  return button;
}

/**
 * Creates a line of a list of events or steps.
 * @param {{ time: string, clock: string, kind: string, tone: string, text: string, mark: string }} content
 * @param {() => void} onClick
 */
export function createRow({ time, clock, kind, tone, text, mark }, onClick) {
  return createButton(
    "row",
    onClick,
    createElement("time", "", time, clock && createElement("small", "", clock)),
    createElement("span", `kind ${tone}`, kind),
    createElement("span", "", text, mark && createElement("span", "mark", mark)),
  );
}

/**
 * Scrolls `container` so that its `child` is visible, with the child centred if it was not.
 * @param {HTMLElement} container
 * @param {HTMLElement} child
 */
export function revealChild(container, child) {
  const offset = child.offsetTop - container.scrollTop;
  if (offset < 0 || offset + child.offsetHeight > container.clientHeight) {
    container.scrollTop = child.offsetTop - container.clientHeight / 2;
  }
}

/**
 * Shows the result of `describe` while the pointer is over `element`; an empty result hides it.
 * @param {HTMLElement} element
 * @param {(x: number, y: number) => string} describe
 */
export function attachTooltip(element, describe) {
  const tooltip = getElement("tooltip", HTMLElement);
  element.addEventListener("pointermove", (event) => {
    tooltip.textContent = describe(event.offsetX, event.offsetY);
    tooltip.hidden = !tooltip.textContent;
    tooltip.style.left = `${Math.min(event.clientX + 14, innerWidth - tooltip.offsetWidth - 8)}px`;
    tooltip.style.top = `${Math.min(event.clientY + 16, innerHeight - tooltip.offsetHeight - 8)}px`;
  });
  element.addEventListener("pointerleave", () => (tooltip.hidden = true));
}

/** @param {string} text */
export function showNotice(text) {
  const notice = getElement("notice", HTMLElement);
  notice.textContent = text;
  notice.hidden = !text;
}

/** @type {Map<string, string>} */
const problems = new Map();

/**
 * Shows what is wrong with one input or request, until the same source reports an empty text.
 * @param {string} source
 * @param {string} text
 */
export function showProblem(source, text) {
  text ? problems.set(source, text) : problems.delete(source);
  const element = getElement("input-problems", HTMLElement);
  element.textContent = [...problems.values()].join(" ");
  element.hidden = problems.size === 0;
}

/**
 * Passes each new value of `input` to `apply`, and shows the RangeError that refuses one.
 * @param {HTMLInputElement} input
 * @param {(text: string) => void} apply
 */
export function attachInput(input, apply) {
  input.addEventListener("change", () => {
    let problem = "";
    try {
      apply(input.value.trim());
    } catch (error) {
      if (!(error instanceof RangeError)) {
        throw error;
      }
      problem = error.message;
    }
    input.ariaInvalid = String(problem !== "");
    showProblem(input.id, problem);
  });
}

/**
 * Replaces the text of `input`, and with it any text that was refused.
 * @param {HTMLInputElement} input
 * @param {string} text
 */
export function setInput(input, text) {
  input.value = text;
  input.ariaInvalid = "false";
  showProblem(input.id, "");
}
