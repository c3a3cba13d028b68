// Plays the example game with bots that chase the coin, and prints the TCP payload that they receive for each update.
// Usage: node measure-updates.js CHECKOUT URL PLAYER_COUNT SECONDS    It uses the JavaScript client of CHECKOUT.
import { createRequire } from "node:module";
import { setTimeout as sleep } from "node:timers/promises";

const [checkout, url, playerCount, seconds] = process.argv.slice(2);
const { WebSocket } = createRequire(new URL("../../clients/conformance/", import.meta.url))("ws");
const { KinetraClient } = await import(`${checkout}/clients/javascript/src/index.js`);
const actor = `match/${Date.now()}`;
const sockets = [];
let updateCount = 0;
let seatCount = 0;

class CountedSocket extends WebSocket {
  constructor(socketUrl) {
    super(socketUrl);
    this.on("upgrade", (response) => sockets.push(response.socket));
  }
}

const chooseDirection = (distance) => (Math.abs(distance) < 12 ? 0 : Math.sign(distance));
const countBytes = () => sockets.reduce((sum, socket) => sum + socket.bytesRead, 0);

const clients = Array.from({ length: Number(playerCount) }, (_, index) => {
  const client = new KinetraClient({ urls: [url], player: `player-${100_000 + index}`, WebSocket: CountedSocket });
  // Each bot aims beside the coin for a while, or all would soon have the same position.
  let offset = [0, 0];
  client.watch(actor, {
    onUpdate({ value: { arena, you } }) {
      updateCount++;
      seatCount = arena.players.length;
      offset = Math.random() < 1 / 30 ? offset.map(() => (Math.random() - 0.5) * 600 * Math.round(Math.random())) : offset;
      const x = you && chooseDirection(arena.coinX + offset[0] - you.x);
      const y = you && chooseDirection(arena.coinY + offset[1] - you.y);
      if (you && (x !== you.directionX || y !== you.directionY)) {
        client.tell(actor, "steer", { x, y });
      }
    },
  });
  return client;
});
await sleep(5_000);
const [initialBytes, initialCount] = [countBytes(), updateCount];
await sleep(1_000 * seconds);
const bytesPerUpdate = (countBytes() - initialBytes) / (updateCount - initialCount);
console.log(`${seatCount} players, ${updateCount - initialCount} updates, ${bytesPerUpdate.toFixed(1)} bytes each`);
clients.forEach((client) => client.close());
