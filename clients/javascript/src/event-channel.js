import { encodeSubscribe, ProtocolError } from "./frames.js";
import { Parts } from "./parts.js";

/** @import { GatewayFrame } from "./frames.js" */
/** @import { TopicListener } from "./types.js" */

/** @typedef {{ cursor: string, fromOldest: boolean }} Start The cursor is empty if there is none. */

const HEX_PAIRS = Array.from({ length: 256 }, (_, byte) => byte.toString(16).padStart(2, "0"));

/** One subscription, and the cursor that it hands to the next gateway. */
export class EventChannel {
  parts = new Parts();
  #start;
  /** Whether a connection has ended before it told where this subscription starts. */
  #isStartLost = false;

  /**
   * @param {number} channel
   * @param {string} actor
   * @param {Required<TopicListener<Uint8Array>>} listener
   * @param {Start} start
   */
  constructor(channel, actor, listener, start) {
    this.channel = channel;
    this.actor = actor;
    this.listener = listener;
    this.#start = { ...start };
  }

  encodeOpen() {
    const { cursor, fromOldest } = this.#start;
    return encodeSubscribe({
      channel: this.channel,
      actor: this.actor,
      start: Number(fromOldest),
      cursor: Uint8Array.from(cursor.match(/../g) ?? [], (pair) => parseInt(pair, 16)),
    });
  }

  /** @param {GatewayFrame} frame */
  handleFrame(frame) {
    if (frame.type !== "EVENT" && frame.type !== "POSITION") {
      throw new ProtocolError(`the subscription to actor=${this.actor} expects no ${frame.type}`);
    }
    const cursor = frame.cursor.reduce((text, byte) => text + HEX_PAIRS[byte], "");
    this.#start.cursor = cursor;
    if (frame.type === "EVENT") {
      this.listener.onEvent({ value: this.parts.takeBody(frame.body), cursor });
    } else {
      this.listener.onPosition({ isGap: frame.isGap || this.#isStartLost, cursor });
      this.#isStartLost = false;
    }
  }

  detach() {
    this.parts.clear();
    this.#isStartLost = this.#start.cursor === "" && !this.#start.fromOldest;
  }
}
