// Plays the example game until it has three coins. Usage: node coin-race-bot.js [URL [MATCH]]
// For a gateway with tokens, set KINETRA_TOKEN.
import { KinetraClient } from "@kinetra/client";

/** A player moves 9 units in a tick, and takes a coin within 22. */
const DEAD_ZONE = 12;

const [url = "http://127.0.0.1:7402", matchName = "lobby"] = process.argv.slice(2);
const match = `match/${matchName}`;
const token = process.env.KINETRA_TOKEN;
// @ts-expect-error Only Node.js before 22 needs the package ws.
const { WebSocket } = "WebSocket" in globalThis ? globalThis : await import("ws");
const client = new KinetraClient({
  urls: [url],
  WebSocket,
  ...(token ? { token } : { player: "javascript" }),
});

/** @param {number} distance */
const chooseDirection = (distance) => (Math.abs(distance) < DEAD_ZONE ? 0 : Math.sign(distance));

// Watching a match takes a seat in it.
client.watch(match, {
  onUpdate({ value }) {
    const { arena, you } = Object(value);
    if (you?.score >= 3) {
      console.log(`score=${you.score}`);
      client.close();
    } else if (you) {
      const [x, y] = [chooseDirection(arena.coinX - you.x), chooseDirection(arena.coinY - you.y)];
      if (x !== you.directionX || y !== you.directionY) {
        // A direction that arrives late does harm, so it expires. The next update shows its outcome.
        void client.sendInput(match, "steer", { x, y }, { lifetimeMillis: 1_000 });
      }
    }
  },
});
