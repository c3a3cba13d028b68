import assert from "node:assert/strict";
import { once } from "node:events";
import { WebSocketServer } from "ws";
import { decodeFrames, encodeFrames, WELCOME } from "./frames.js";
import { waitUntil } from "./wait.js";

/** @import { Frame } from "./frames.js" */

/** A server whose frames the test chooses. */
export class ScriptedGateway {
  /** How long the response to an upgrade takes. */
  upgradeDelayMillis = 0;
  server;
  url = "";
  /** @type {Frame[]} The frames that the test has not taken yet. */
  frames = [];
  /** @type {import("ws").WebSocket | undefined} The latest connection. */
  socket;

  /** @param {string} host */
  constructor(host) {
    this.server = new WebSocketServer({
      host,
      port: 0,
      path: "/v2/websocket",
      verifyClient: (_, accept) =>
        this.upgradeDelayMillis === 0
          ? accept(true)
          : setTimeout(accept, this.upgradeDelayMillis, true).unref(),
    });
  }

  /** @param {import("node:test").TestContext} context */
  static async start(context, host = "127.0.0.1") {
    const gateway = new ScriptedGateway(host);
    gateway.server.on("connection", (socket) => {
      gateway.socket = socket;
      socket.on("error", () => {});
      socket.on("message", (data) => {
        const frames = decodeFrames(/** @type {Buffer} */ (data));
        gateway.frames.push(...frames);
      });
    });
    await once(gateway.server, "listening");
    gateway.url = `http://${host}:${Object(gateway.server.address()).port}`;
    context.after(() => gateway.stop());
    return gateway;
  }

  /**
   * Takes the client's next frame, which must have the fields of `expected`. Bytes compare as text.
   *
   * @param {Frame} expected
   */
  async expectFrame(expected) {
    const frame = await waitUntil(
      () => this.frames.shift(),
      () => `a frame of type=${expected.type}`,
    );
    const actual = Object.keys(expected).map((name) => [
      name,
      Buffer.isBuffer(frame[name]) ? String(frame[name]) : frame[name],
    ]);
    assert.deepEqual(Object.fromEntries(actual), expected);
    return frame;
  }

  /**
   * Welcomes the next connection, and returns its HELLO and its first PONG.
   *
   * @param {object} [fields] Replace those of the WELCOME.
   */
  async accept(fields) {
    const hello = await this.expectFrame({ type: "HELLO", version: 1 });
    this.send({ ...WELCOME, ...fields }, { type: "PING", ping_id: 7 });
    return { hello, pong: await this.expectFrame({ type: "PONG", ping_id: 7 }) };
  }

  /** Returns once the client has read all earlier frames, and fails if it has sent any in between. */
  async expectNoFrame() {
    this.send({ type: "PING", ping_id: 8 });
    await this.expectFrame({ type: "PONG", ping_id: 8 });
  }

  /** @param {Frame[]} frames They share one message. */
  send(...frames) {
    this.socket?.send(encodeFrames(frames));
  }

  stop() {
    this.server.clients.forEach((socket) => socket.terminate());
    this.server.close();
  }
}
