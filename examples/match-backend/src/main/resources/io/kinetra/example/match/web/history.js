// Tells a player whose score has been reset, or whose match has been rewound.
import { getElement } from "./board.js";

/** @import { Frame } from "./board.js" */

const NOTICE_DURATION_MS = 15_000;
/** The tab remembers its seat and the rewinds while it shows another page. */
const SEAT_KEY = `seat${location.search}`;
const REWIND_KEY = `rewinds${location.search}`;

let rewindCount = Number(sessionStorage.getItem(REWIND_KEY) ?? Infinity);
/** Whether the player's seat has had a steering window. A new seat has none. */
let hasSteered = sessionStorage.getItem(SEAT_KEY) === "true";

/** @param {string} id */
function showNotice(id) {
  const notice = getElement(id);
  notice.hidden = false;
  setTimeout(() => (notice.hidden = true), NOTICE_DURATION_MS);
}

/** @param {Frame} frame */
export function checkHistory({ arena, you }) {
  const isSteering = you !== null && you.window > 0;
  if (arena.rewindCount > rewindCount) {
    showNotice("rewind-notice");
  } else if (hasSteered && !isSteering) {
    showNotice("seat-notice");
  }
  if (rewindCount !== arena.rewindCount) {
    rewindCount = arena.rewindCount;
    sessionStorage.setItem(REWIND_KEY, String(rewindCount));
  }
  if (hasSteered !== isSteering) {
    hasSteered = isSteering;
    sessionStorage.setItem(SEAT_KEY, String(isSteering));
  }
}
