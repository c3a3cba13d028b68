import { applyDelta } from "./delta.js";
import { encodeWatch, ProtocolError } from "./frames.js";
import { Parts } from "./parts.js";

/** @import { GatewayFrame } from "./frames.js" */
/** @import { Update, WatchListener } from "./types.js" */

/** One watch: the base of its deltas, and the position that it hands to the next gateway. */
export class WatchChannel {
  parts = new Parts();
  #position = { fencingToken: 0n, sequence: 0 };
  /** @type {Update<Uint8Array> | undefined} The last update, while deltas may follow it. */
  #base;
  #isDetached = false;

  /**
   * @param {number} channel
   * @param {string} actor
   * @param {Required<WatchListener<Uint8Array>>} listener
   */
  constructor(channel, actor, listener) {
    this.channel = channel;
    this.actor = actor;
    this.listener = listener;
  }

  encodeOpen() {
    return encodeWatch({ channel: this.channel, actor: this.actor, ...this.#position });
  }

  /**
   * Keeps the next gateway from sending updates of an activation before the one that has replied.
   *
   * @param {bigint} fencingToken
   */
  handleReply(fencingToken) {
    if (fencingToken > this.#position.fencingToken) {
      this.#position = { fencingToken, sequence: 0 };
    }
  }

  /** @param {GatewayFrame} frame */
  handleFrame(frame) {
    if (frame.type === "STATE") {
      this.#reportUpdate(frame.fencingToken, frame.sequence, this.parts.takeBody(frame.body));
    } else if (frame.type === "DELTA" && this.#base !== undefined) {
      const { fencingToken, sequence, value } = this.#base;
      const body = applyDelta(value, this.parts.takeBody(frame.edits));
      this.#reportUpdate(fencingToken, sequence + frame.sequenceStep, body);
    } else if (frame.type === "DETACHED") {
      this.detach();
    } else {
      throw new ProtocolError(`the watch of actor=${this.actor} expects no ${frame.type}`);
    }
  }

  detach() {
    this.#base = undefined;
    this.parts.clear();
    if (!this.#isDetached) {
      this.#isDetached = true;
      this.listener.onDetached();
    }
  }

  /**
   * @param {bigint} fencingToken
   * @param {number} sequence
   * @param {Uint8Array} value
   */
  #reportUpdate(fencingToken, sequence, value) {
    this.#position = { fencingToken, sequence };
    this.#base = { value, fencingToken, sequence };
    this.#isDetached = false;
    this.listener.onUpdate(this.#base);
  }
}
