import { encodeBegin, encodeInput, NO_BYTES, ProtocolError } from "./frames.js";
import {
  checkBodySize,
  createRefusal,
  createUnknown,
  SESSION_ENDED_STATUS,
  toOutcome,
  toRefusal,
} from "./outcomes.js";
import { Parts } from "./parts.js";

/** @import { GatewayFrame } from "./frames.js" */
/** @import { Outcome, Refused } from "./types.js" */

/**
 * @typedef {object} Input
 * @property {string} method
 * @property {Uint8Array} body
 * @property {boolean} expectsReply
 * @property {number | undefined} expiryMillis
 * @property {(outcome: Outcome<Uint8Array | undefined>) => void} onOutcome
 */

/**
 * The numbered inputs to one actor. An input gets its sequence when it is first sent, so one that
 * still waits can be refused without a gap.
 *
 * | State on this connection | Event                           | Next state |
 * | CLOSED                   | `flush` with inputs, no session | OPENING    |
 * | CLOSED                   | `flush` with inputs, a session  | OPEN       |
 * | OPENING                  | A `SESSION` frame               | OPEN       |
 * | Any                      | A `CLOSED` frame, `detach`      | CLOSED     |
 */
export class InputChannel {
  parts = new Parts();
  /** @type {"CLOSED" | "OPENING" | "OPEN"} */
  state = "CLOSED";
  /** @type {Uint8Array} */
  #session = NO_BYTES;
  #firstUnconfirmed = 1;
  /** @type {Input[]} The inputs with the sequences from `#firstUnconfirmed` on. */
  #unconfirmed = [];
  /** How many of `#unconfirmed` were sent since the last `BEGIN`. */
  #sentCount = 0;
  /** @type {Input[]} */
  #waiting = [];

  /**
   * @param {number} channel
   * @param {string} actor
   */
  constructor(channel, actor) {
    this.channel = channel;
    this.actor = actor;
  }

  get isIdle() {
    return this.#unconfirmed.length + this.#waiting.length === 0;
  }

  get hasUnconfirmed() {
    return this.#unconfirmed.length > 0;
  }

  /**
   * Returns a channel that takes over the waiting inputs.
   *
   * @param {number} channel
   */
  createSuccessor(channel) {
    const successor = new InputChannel(channel, this.actor);
    successor.#waiting = this.#waiting.splice(0);
    return successor;
  }

  /** @param {Input} input */
  add(input) {
    this.#waiting.push(input);
  }

  /**
   * Sends what this connection has not had yet.
   *
   * @param {(frame: Uint8Array) => void} send
   * @param {number} maxBodySize
   * @param {number} suspendedMillis The time that the clock of `PONG` has omitted.
   * @param {boolean} isContended Whether another channel awaits a slot. New inputs then wait for
   *   the outcomes of the sent ones.
   */
  flush(send, maxBodySize, suspendedMillis, isContended) {
    const { channel, actor } = this;
    const firstUnconfirmed = this.#firstUnconfirmed;
    if (this.state === "CLOSED" && !this.isIdle) {
      const session = this.#session;
      const firstUnsent = firstUnconfirmed + (session.length > 0 ? this.#unconfirmed.length : 0);
      send(encodeBegin({ channel, actor, session, firstUnconfirmed, firstUnsent }));
      this.state = session.length > 0 ? "OPEN" : "OPENING";
      this.#sentCount = 0;
    }
    if (this.state === "OPEN") {
      this.#refuseWaiting(({ body }) => checkBodySize(body, maxBodySize));
      if (!isContended || !this.hasUnconfirmed) {
        this.#unconfirmed.push(...this.#waiting.splice(0));
      }
      for (const input of this.#unconfirmed.slice(this.#sentCount)) {
        const confirmedDistance = this.#sentCount++;
        const sequence = firstUnconfirmed + confirmedDistance;
        const expiryMillis =
          input.expiryMillis === undefined
            ? undefined
            : Math.max(0, input.expiryMillis - suspendedMillis);
        send(encodeInput({ channel, sequence, confirmedDistance, ...input, expiryMillis }));
      }
    }
  }

  /** @param {number} nowMillis */
  refuseExpired(nowMillis) {
    this.#refuseWaiting(({ expiryMillis = Infinity }) =>
      nowMillis > expiryMillis
        ? createRefusal("expired", "the input expired before it could be sent")
        : undefined,
    );
  }

  /** @param {GatewayFrame} frame */
  handleFrame(frame) {
    if (frame.type === "SESSION" && this.state === "OPENING" && frame.session.length > 0) {
      this.#session = frame.session.slice();
      this.state = "OPEN";
    } else if (frame.type === "OUTCOME" && this.state === "OPEN") {
      this.#handleOutcome(frame.sequence, frame.status, this.parts.takeBody(frame.body));
    } else if (frame.type === "CLOSED") {
      this.detach();
      this.#session = NO_BYTES;
      this.#endInputsBelow(frame.firstUnapplied, createUnknown(frame.message));
      if (frame.status !== SESSION_ENDED_STATUS) {
        const refusal = toRefusal(frame.status, frame.message);
        this.#endInputsBelow(Infinity, refusal);
        this.#refuseWaiting(() => refusal);
      }
    } else {
      throw new ProtocolError(`a channel in state=${this.state} expects no ${frame.type}`);
    }
  }

  detach() {
    this.state = "CLOSED";
    this.parts.clear();
  }

  /** @param {Refused} refusal The outcome of the inputs that were never sent. */
  endInputs(refusal) {
    this.#endInputsBelow(Infinity, createUnknown(refusal.message));
    this.#refuseWaiting(() => refusal);
  }

  /**
   * @param {number} sequence
   * @param {number} status
   * @param {Uint8Array} body
   */
  #handleOutcome(sequence, status, body) {
    if (sequence >= this.#firstUnconfirmed + this.#unconfirmed.length) {
      throw new ProtocolError(`the input with sequence=${sequence} was never sent`);
    }
    this.#endInputsBelow(sequence, { outcome: "ok", value: undefined, fencingToken: 0n });
    this.#endInputsBelow(sequence + 1, toOutcome(status, body, 0n));
  }

  /**
   * @param {number} sequence
   * @param {Outcome<Uint8Array | undefined>} outcome
   */
  #endInputsBelow(sequence, outcome) {
    const inputs = this.#unconfirmed.splice(0, Math.max(0, sequence - this.#firstUnconfirmed));
    this.#firstUnconfirmed += inputs.length;
    this.#sentCount = Math.max(0, this.#sentCount - inputs.length);
    inputs.forEach((input) => input.onOutcome(outcome));
  }

  /** @param {(input: Input) => Refused | undefined} checkInput */
  #refuseWaiting(checkInput) {
    this.#waiting = this.#waiting.filter((input) => {
      const refusal = checkInput(input);
      if (refusal !== undefined) {
        input.onOutcome(refusal);
      }
      return refusal === undefined;
    });
  }
}
