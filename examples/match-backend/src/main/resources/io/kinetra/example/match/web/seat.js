// Tells a player who returns too late that the score has been reset.
import { getElement } from "./board.js";

/** @import { Frame } from "./board.js" */

const NOTICE_DURATION_MS = 15_000;

/** The tick from which the player's seat has had a steering window. A new seat has none. */
let steeredTick = Infinity;
/** Until that tick is saved, a failover can undo it although the seat is kept. */
let isSeatSaved = false;

/** @param {Frame} frame */
export function checkSeat({ arena, savedTick, you }) {
  if (you && you.window > 0) {
    steeredTick = Math.min(steeredTick, arena.tick);
    isSeatSaved = savedTick > steeredTick;
    return;
  }
  if (isSeatSaved) {
    const notice = getElement("seat-notice");
    notice.hidden = false;
    setTimeout(() => (notice.hidden = true), NOTICE_DURATION_MS);
  }
  steeredTick = Infinity;
  isSeatSaved = false;
}
