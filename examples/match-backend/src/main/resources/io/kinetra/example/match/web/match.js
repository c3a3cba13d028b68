// The match page. Query parameters: match, player or token, and gateways (comma-separated URLs).
import { KinetraClient } from "/kinetra/index.js";
import { describeResult, drawArena, getElement, setText, showScores } from "./board.js";
import { getDirection, listenToControls } from "./controls.js";
import { cachePage, listStoredGateways, storeGateway } from "./reload.js";
import { checkHistory } from "./history.js";
import { hasStatus, showError, showRefusal, showStatus } from "./status.js";

/** @import { Frame } from "./board.js" */

const TICKS_PER_SECOND = 30;
const GAME_TICK_COUNT = 180 * TICKS_PER_SECOND;
const ROUND_TICK_COUNT = GAME_TICK_COUNT + 10 * TICKS_PER_SECOND;
const RETRY_DELAY_MS = 3000;
/** A move of the match or of this client is over sooner. */
const FRAME_TIMEOUT_MS = 500;
/** A failover is over sooner. */
const OUTAGE_TIMEOUT_MS = 15_000;

const parameters = new URLSearchParams(location.search);
const matchName = parameters.get("match") || "lobby";
const actor = `match/${matchName}`;
const token = parameters.get("token");
// A generated name belongs to the tab, so it survives a reload.
sessionStorage.player ??= `player-${Math.floor(Math.random() * 1e6)}`;
const player = parameters.get("player") || sessionStorage.player;

/** @type {Frame | undefined} */
let frame;
/** Of a player's windows, the one with the highest number steers. */
let windowNumber = 0;
let latest = { fencingToken: 0n, sequence: -1 };
let noticeTimer = 0;

/** Restarts the timeout for a new frame. Whatever stops the frames, the player sees one notice. */
function expectNextFrame() {
  clearTimeout(noticeTimer);
  noticeTimer = window.setTimeout(() => {
    if (!hasStatus("not admitted")) {
      showStatus("interrupted", "The game is interrupted. It continues in a moment…");
    }
    scheduleOutageNotice(OUTAGE_TIMEOUT_MS);
  }, FRAME_TIMEOUT_MS);
}

/** @param {number} timeoutMs */
function scheduleOutageNotice(timeoutMs) {
  noticeTimer = window.setTimeout(() => {
    if (!hasStatus("not admitted")) {
      showStatus("offline", "The game cannot be reached. Still trying…");
    }
  }, timeoutMs);
}

/** @param {Frame} current */
function showProgress({ arena, startTick, you }) {
  const roundTick = arena.tick % ROUND_TICK_COUNT;
  const hasEnded = roundTick >= GAME_TICK_COUNT;
  const seconds = Math.ceil(
    ((hasEnded ? ROUND_TICK_COUNT : GAME_TICK_COUNT) - roundTick) / TICKS_PER_SECOND,
  );
  setText("time", hasEnded ? "0:00" : new Date(seconds * 1000).toISOString().slice(15, 19));
  setText("tick", arena.tick);
  setText("start-tick", startTick);
  if (you === null) {
    showStatus("waiting for a seat", "Waiting for a seat.");
  } else if (you.window > windowNumber) {
    showStatus("in another window", "You are playing in another window.");
  } else if (!hasEnded) {
    showStatus("playing", "");
  } else {
    showStatus("ended", `${describeResult(arena.result)} New game in ${seconds} s.`);
  }
}

function takeOver() {
  windowNumber = (frame?.you?.window ?? 0) + 1 + Math.floor(Math.random() * 1000);
}

/**
 * Steers until a frame shows this window's direction, so a lost message or a failover does no harm.
 *
 * @param {KinetraClient} client
 */
function sendDirection(client) {
  const you = frame?.you;
  if (you && you.window <= windowNumber) {
    const { x, y } = getDirection(you);
    if (x !== you.directionX || y !== you.directionY || you.window < windowNumber) {
      client.tell(actor, "steer", { x, y, window: windowNumber });
    }
  }
}

/** @param {KinetraClient} client */
function watchMatch(client) {
  client.watch(actor, {
    onUpdate({ value, fencingToken, sequence }) {
      // A new gateway repeats the latest frame, even if the match's host has stopped since.
      if (fencingToken === latest.fencingToken && sequence === latest.sequence) {
        return;
      }
      expectNextFrame();
      frame = /** @type {Frame} */ (value);
      if (windowNumber === 0 && frame.you) {
        takeOver();
      }
      sendDirection(client);
      drawArena(frame);
      showScores(frame);
      showProgress(frame);
      checkHistory(frame);
      if (fencingToken !== latest.fencingToken) {
        setText("token", fencingToken);
        void storeGateway(client, actor);
        void client.moveNear(actor);
      }
      latest = { fencingToken, sequence };
      dispatchEvent(new CustomEvent("matchframe", { detail: { frame, fencingToken, sequence } }));
    },
    onRefused(refusal) {
      showRefusal(refusal);
      setTimeout(() => watchMatch(client), RETRY_DELAY_MS);
    },
  });
}

/**
 * A watch waits in silence for a match that cannot start, so this asks for the reason.
 *
 * @param {KinetraClient} client
 */
async function explainWaiting(client) {
  const result = hasStatus("offline") ? await client.call(actor, "show") : undefined;
  if (result && result.outcome !== "ok") {
    showError(result);
  }
  setTimeout(() => explainWaiting(client), RETRY_DELAY_MS);
}

setText("match", matchName);
addEventListener("load", () => cachePage().catch(console.warn));
try {
  const client = new KinetraClient({
    urls: [
      ...(parameters.get("gateways")?.split(",") ?? []),
      location.origin,
      ...listStoredGateways(),
    ],
    ...(token === null ? { player } : { token }),
    onRefused: showRefusal,
  });
  watchMatch(client);
  listenToControls(() => sendDirection(client));
  getElement("take-over").onclick = takeOver;
  scheduleOutageNotice(RETRY_DELAY_MS);
  void explainWaiting(client);
} catch (error) {
  showRefusal({ reason: "malformed", message: /** @type {Error} */ (error).message });
}
