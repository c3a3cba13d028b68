import { once } from "node:events";
import { connect, createServer } from "node:net";

/** @import { Socket } from "node:net" */

const TICK_MS = 10;

/** A TCP proxy before a gateway, which delays, throttles, holds or cuts the bytes. */
export class Link {
  url = "";
  delayMs = 0;
  bytesPerSecond = Infinity;
  /** Whether the client's bytes wait. Like those in a kernel, they outlive the client's socket. */
  holdsClientBytes = false;
  #server = createServer({ noDelay: true });
  /** @type {Socket[]} */
  #clientSockets = [];
  /** @type {(() => void)[]} */
  #cleanups = [];

  /**
   * @param {import("node:test").TestContext} context
   * @param {string} gatewayUrl
   */
  static async start(context, gatewayUrl) {
    const link = new Link();
    const port = Number(new URL(gatewayUrl).port);
    link.#server.on("connection", (client) => {
      const gateway = connect({ host: "127.0.0.1", port, noDelay: true });
      link.#clientSockets.push(client);
      link.#forwardBytes(client, gateway, () => link.holdsClientBytes);
      link.#forwardBytes(gateway, client, () => false);
    });
    await once(link.#server.listen(0, "127.0.0.1"), "listening");
    link.url = `http://127.0.0.1:${Object(link.#server.address()).port}`;
    context.after(() => {
      link.#server.close();
      link.#cleanups.forEach((cleanup) => cleanup());
    });
    return link;
  }

  resetClients() {
    this.#clientSockets.splice(0).forEach((socket) => socket.resetAndDestroy());
  }

  /**
   * @param {Socket} source
   * @param {Socket} target
   * @param {() => boolean} isHeld
   */
  #forwardBytes(source, target, isHeld) {
    /** @type {{ bytes: Buffer, arrivalMs: number }[]} */
    const chunks = [];
    source.on("data", (bytes) => chunks.push({ bytes, arrivalMs: performance.now() }));
    source.on("error", () => {});
    const timer = setInterval(() => {
      let budget = (this.bytesPerSecond * TICK_MS) / 1_000;
      while (
        !isHeld() &&
        budget > 0 &&
        chunks[0] &&
        chunks[0].arrivalMs + this.delayMs <= performance.now()
      ) {
        const bytes = chunks[0].bytes.subarray(0, budget);
        target.write(bytes);
        budget -= bytes.length;
        chunks[0].bytes = chunks[0].bytes.subarray(bytes.length);
        chunks.splice(0, chunks[0].bytes.length === 0 ? 1 : 0);
      }
      if (source.destroyed && chunks.length === 0) {
        target.end();
      }
    }, TICK_MS);
    this.#cleanups.push(() => {
      clearInterval(timer);
      source.destroy();
    });
  }
}
