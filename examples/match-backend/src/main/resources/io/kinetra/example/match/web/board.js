// Draws a frame: the arena, the scores and the result.

/**
 * @typedef {{name: string, x: number, y: number, directionX: number, directionY: number,
 *   score: number, seat: number, window: number}} Player
 * @typedef {{tick: number, digest: number, coinX: number, coinY: number, players: Player[],
 *   result: Player[], rewindCount: number}} Arena
 * @typedef {{arena: Arena, startTick: number, you: Player | null}} Frame
 */

export const SIZE = 1000;
const RADIUS = 22;
const MAX_NAME_LENGTH = 20;
const COLORS = "#5ab0ff #ff7a7a #6fdc8c #d39bff #ffa65a #5ae0dc #ff8fd0 #c8d0dc".split(" ");

/** @param {string} id */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * @param {string} id
 * @param {string | number | bigint} value
 */
export function setText(id, value) {
  const element = getElement(id);
  if (element.textContent !== String(value)) {
    element.textContent = String(value);
  }
}

/** @param {Player} player */
function formatName({ name }) {
  const characters = [...name];
  return characters.length > MAX_NAME_LENGTH
    ? `${characters.slice(0, MAX_NAME_LENGTH).join("")}…`
    : name;
}

/** @param {Frame} frame */
export function drawArena({ arena, you }) {
  const canvas = /** @type {HTMLCanvasElement} */ (getElement("arena"));
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  /** @type {(x: number, y: number, radius: number, color: string) => void} */
  const drawDisc = (x, y, radius, color) => {
    context.fillStyle = color;
    context.beginPath();
    context.arc(x, y, radius, 0, 2 * Math.PI);
    context.fill();
  };
  context.clearRect(0, 0, SIZE, SIZE);
  context.font = "24px system-ui";
  drawDisc(arena.coinX, arena.coinY, 14, "#ffd84d");
  for (const player of arena.players) {
    const { x, y } = player;
    const isOwn = player.name === you?.name;
    if (isOwn) {
      drawDisc(x, y, RADIUS, "white");
      drawDisc(x, y, RADIUS - 4, "black");
    }
    drawDisc(x, y, isOwn ? RADIUS - 7 : RADIUS, COLORS[player.seat] ?? "white");
    const label = formatName(player);
    const { width } = context.measureText(label);
    const left = Math.max(4, Math.min(SIZE - 4 - width, x - width / 2));
    context.fillText(label, left, y > SIZE - 60 ? y - 32 : y + 50);
  }
}

/** @param {Frame} frame */
export function showScores({ arena, you }) {
  const players = arena.result.length > 0 ? arena.result : arena.players;
  const rows = players
    .toSorted((first, second) => second.score - first.score)
    .map((player) => {
      const row = document.createElement("li");
      row.value = 1 + players.filter(({ score }) => score > player.score).length;
      row.textContent = `${formatName(player)}${player.name === you?.name ? " (you)" : ""}: ${player.score}`;
      row.style.color = COLORS[player.seat] ?? "white";
      return row;
    });
  getElement("scores").replaceChildren(...rows);
}

/** @param {Player[]} players */
export function describeResult(players) {
  const bestScore = Math.max(...players.map(({ score }) => score));
  const winners = players.filter(({ score }) => score === bestScore).map(formatName);
  return `${new Intl.ListFormat("en").format(winners)} ${winners.length > 1 ? "tie" : "wins"} with ${bestScore}.`;
}
