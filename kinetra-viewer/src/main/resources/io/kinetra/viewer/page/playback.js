import { attachInput, getElement, setInput } from "./dom.js";
import { formatClockTime, formatSeconds } from "./format.js";
import { parseTime } from "./parse.js";

/** @import { EventList } from "./event-list.js" */
/** @import { Store } from "./store.js" */

/**
 * Connects the buttons and keys that play, step, seek and zoom.
 * @param {Store} store
 * @param {EventList} events
 */
export function attachPlayback(store, events) {
  const playButton = getElement("play", HTMLButtonElement);
  const speed = getElement("speed", HTMLSelectElement);
  let frameId = 0;
  let frameMillis = 0;

  /** @param {boolean} isPlaying */
  function setPlaying(isPlaying) {
    cancelAnimationFrame(frameId);
    frameId = isPlaying ? requestAnimationFrame(advance) : 0;
    frameMillis = performance.now();
    playButton.textContent = isPlaying ? "Pause" : "Play";
  }

  function advance() {
    const elapsedNanos = (performance.now() - frameMillis) * 1e6 * Number(speed.value);
    setPlaying(store.position.time + elapsedNanos < store.run.endNanos);
    store.seek(store.position.time + elapsedNanos);
  }

  /** @param {1 | -1} direction */
  function step(direction) {
    setPlaying(false);
    events.step(direction);
  }

  /** @type {{ id: string, key: string, act: () => void }[]} */
  const controls = [
    { id: "play", key: " ", act: () => setPlaying(frameId === 0) },
    { id: "step-back", key: "ArrowLeft", act: () => step(-1) },
    { id: "step-forward", key: "ArrowRight", act: () => step(1) },
    { id: "zoom-in", key: "+", act: () => store.zoom(0.4, store.position.time) },
    { id: "zoom-out", key: "-", act: () => store.zoom(2.5, store.position.time) },
    { id: "zoom-reset", key: "0", act: () => store.update({ from: 0, to: store.run.endNanos }) },
  ];
  controls.forEach(({ id, act }) => getElement(id, HTMLElement).addEventListener("click", act));
  addEventListener("keydown", (event) => {
    const control = controls.find(({ key }) => key === event.key);
    const isTyping =
      event.target instanceof HTMLInputElement || event.target instanceof HTMLSelectElement;
    const isPressing = event.key === " " && event.target instanceof HTMLButtonElement;
    if (control && !isTyping && !isPressing && !event.ctrlKey && !event.metaKey && !event.altKey) {
      event.preventDefault();
      control.act();
    }
  });

  addEventListener("popstate", () => setPlaying(false));

  const time = getElement("time", HTMLInputElement);
  time.addEventListener("focus", () => setPlaying(false));
  attachInput(time, (text) => store.jumpTo(parseTime(store.run, text)));
  store.subscribe(() => {
    setInput(time, formatSeconds(store.position.time, 6));
    getElement("clock", HTMLElement).textContent = formatClockTime(store.run, store.position.time);
  });
}
