// Turns arrow keys, a finger or the mouse into a direction.
import { SIZE, getElement } from "./board.js";

const POINTER_TOLERANCE = 15;

/** @type {Set<string>} */
const pressedKeys = new Set();
/** @type {{x: number, y: number} | undefined} */
let pointer;

/** @param {{x: number, y: number}} disc */
export function getDirection(disc) {
  if (pointer !== undefined) {
    /** @param {number} distance */
    const getSign = (distance) =>
      Math.abs(distance) < POINTER_TOLERANCE ? 0 : Math.sign(distance);
    return { x: getSign(pointer.x - disc.x), y: getSign(pointer.y - disc.y) };
  }
  /** @param {string} key */
  const getAmount = (key) => Number(pressedKeys.has(`Arrow${key}`));
  return { x: getAmount("Right") - getAmount("Left"), y: getAmount("Down") - getAmount("Up") };
}

/** @param {() => void} onChange */
export function listenToControls(onChange) {
  for (const type of /** @type {const} */ (["keydown", "keyup"])) {
    addEventListener(type, (event) => {
      // With a modifier an arrow key is the browser's, as for going back.
      if (event.key.startsWith("Arrow") && (type === "keyup" || !(event.altKey || event.metaKey))) {
        event.preventDefault();
        pressedKeys[type === "keydown" ? "add" : "delete"](event.key);
        onChange();
      }
    });
  }
  // A key that is released in another window sends no keyup here.
  addEventListener("blur", () => {
    pressedKeys.clear();
    onChange();
  });
  const board = getElement("arena");
  for (const type of /** @type {const} */ ([
    "pointerdown",
    "pointermove",
    "pointerup",
    "pointerleave",
  ])) {
    board.addEventListener(type, (event) => {
      const scale = SIZE / board.clientWidth;
      const isHeld = event.buttons > 0 && type !== "pointerleave";
      pointer = isHeld ? { x: event.offsetX * scale, y: event.offsetY * scale } : undefined;
    });
  }
}
