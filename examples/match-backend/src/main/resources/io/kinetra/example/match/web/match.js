// The match page. Query parameters: match, player or token, and gateways (comma-separated URLs).
import { KinetraClient } from "/kinetra/index.js";

/** @typedef {{name: string, x: number, y: number, score: number}} Player */
/** @typedef {{tick: number, digest: number, coinX: number, coinY: number, players: Player[]}} Arena */
/** @typedef {{arena: Arena, savedTick: number, savedDigest: number}} Frame */

const FINAL_TICK = 5400;
// A repeated direction is harmless, and it is what restarts the match after its host has failed.
const STEER_INTERVAL_MS = 250;
const COLORS = [
  "#5ab0ff",
  "#ff7a7a",
  "#6fdc8c",
  "#d39bff",
  "#ffa65a",
  "#5ae0dc",
  "#ff8fd0",
  "#c8d0dc",
];

const parameters = new URLSearchParams(location.search);
const actor = `match/${parameters.get("match") ?? "lobby"}`;
const token = parameters.get("token");
const player = parameters.get("player") ?? `player-${Math.floor(Math.random() * 10000)}`;
const pressedKeys = new Set();

const client = new KinetraClient({
  urls: parameters.get("gateways")?.split(",") ?? [location.origin],
  ...(token === null ? { player } : { token }),
  onConnectionChange: (isConnected) =>
    setText("status", isConnected ? "connected" : "reconnecting"),
});

/** @param {string} id */
function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * @param {string} id
 * @param {string | number | bigint} value
 */
function setText(id, value) {
  getElement(id).textContent = String(value);
}

function sendDirection() {
  /** @param {string} key */
  const getAmount = (key) => Number(pressedKeys.has(key));
  client.tell(actor, "steer", {
    x: getAmount("ArrowRight") - getAmount("ArrowLeft"),
    y: getAmount("ArrowDown") - getAmount("ArrowUp"),
  });
}

/** @param {Arena} arena */
function drawArena(arena) {
  const canvas = /** @type {HTMLCanvasElement} */ (getElement("arena"));
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  /** @type {(x: number, y: number, radius: number, color: string) => void} */
  const drawDisc = (x, y, radius, color) => {
    context.fillStyle = color;
    context.beginPath();
    context.arc(x, y, radius, 0, 2 * Math.PI);
    context.fill();
  };
  context.clearRect(0, 0, canvas.width, canvas.height);
  context.font = "24px system-ui";
  context.textAlign = "center";
  drawDisc(arena.coinX, arena.coinY, 14, "#ffd84d");
  arena.players.forEach(({ name, x, y }, index) => {
    drawDisc(x, y, 22, COLORS[index] ?? "white");
    context.fillText(name, x, y + 50, 200);
  });
}

/** @param {Player[]} players */
function showScores(players) {
  const rows = players
    .map(({ name, score }, index) => ({ name, score, color: COLORS[index] ?? "white" }))
    .sort((first, second) => second.score - first.score)
    .map(({ name, score, color }) => {
      const row = document.createElement("li");
      row.textContent = `${name}: ${score}`;
      row.style.color = color;
      return row;
    });
  getElement("scores").replaceChildren(...rows);
}

client.watch(actor, {
  onUpdate({ value, fencingToken, sequence }) {
    const frame = /** @type {Frame} */ (value);
    drawArena(frame.arena);
    showScores(frame.arena.players);
    setText("status", frame.savedTick >= FINAL_TICK ? "ended, result saved" : "playing");
    setText("tick", `${frame.arena.tick} of ${FINAL_TICK}`);
    setText("saved", frame.savedTick);
    setText("token", fencingToken);
    dispatchEvent(new CustomEvent("matchframe", { detail: { frame, fencingToken, sequence } }));
  },
  onDetached: () => setText("status", "waiting for the match"),
  onRefused: ({ reason }) => setText("status", `refused: ${reason}`),
});

for (const type of /** @type {const} */ (["keydown", "keyup"])) {
  addEventListener(type, (event) => {
    if (event.key.startsWith("Arrow") && !event.repeat) {
      event.preventDefault();
      pressedKeys[type === "keydown" ? "add" : "delete"](event.key);
      sendDirection();
    }
  });
}
setText("match", actor);
setInterval(sendDirection, STEER_INTERVAL_MS);
