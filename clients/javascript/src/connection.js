import { addJsonForm } from "./fence.js";
import { parseJson, stringifyJson } from "./json.js";

/** @import { ClosingMessage, GatewaysMessage, Outcome, Refused, ResultMessage, Socket, WatchMessage } from "./types.js" */

/**
 * @typedef {object} ConnectionListener
 * @property {() => void} onOpen
 * @property {(message: WatchMessage) => void} onWatchMessage
 * @property {(otherUrls: string[]) => void} onGateways
 * @property {(refusal: Refused) => void} onRefused A refusal that belongs to no pending request.
 * @property {(doUpdatesFollow: boolean) => void} onClose Runs once, after the outcomes of all
 *   requests. If `doUpdatesFollow`, watch messages continue until `onSocketClose`.
 * @property {() => void} onSocketClose
 */

const CHECKS_PER_SILENCE_TIMEOUT = 4;
const MAX_BYTES_PER_CODE_UNIT = 3;

/** Before it closes with this code, a gateway answers every request that it has accepted. */
const UNAVAILABLE_CLOSE_CODE = 4503;

/** The flags in the first byte of a binary message, which is one part of a long JSON message. */
const LAST_PART_FLAG = 1;
const UPDATE_STREAM_FLAG = 2;

/**
 * One WebSocket: it matches results to requests, and closes itself when the gateway is silent.
 */
export class Connection {
  #socket;
  #listener;
  #heartbeat;
  /** @type {Map<number, (outcome: Outcome<unknown>) => void>} */
  #resolversById = new Map();
  #resultParts = { decoder: new TextDecoder(), text: "" };
  #updateParts = { decoder: new TextDecoder(), text: "" };
  #nextId = 1;
  #tellCount = 0;
  #readTellCount = Infinity;
  #silentCheckCount = 0;
  #checkIntervalMillis;
  #isOpen = false;
  #areRequestsEnded = false;
  #isClosed = false;
  #closesWhenIdle = false;
  #usesCloseHandshake = false;

  /** The limit on the bytes of a message, beyond which the gateway would close the connection. */
  maxRequestSize = Infinity;

  /**
   * @param {Socket} socket
   * @param {number} silenceTimeoutMillis
   * @param {ConnectionListener} listener
   */
  constructor(socket, silenceTimeoutMillis, listener) {
    this.#socket = socket;
    this.#listener = listener;
    this.#checkIntervalMillis = silenceTimeoutMillis / CHECKS_PER_SILENCE_TIMEOUT;
    this.#heartbeat = setInterval(() => this.#checkSilence(), this.#checkIntervalMillis);
    socket.addEventListener("open", () => {
      this.#isOpen = true;
      this.#silentCheckCount = 0;
      listener.onOpen();
    });
    socket.binaryType = "arraybuffer";
    socket.addEventListener("message", ({ data }) =>
      typeof data === "string"
        ? this.#handleMessage(data)
        : this.#handlePart(new Uint8Array(/** @type {ArrayBuffer} */ (data))),
    );
    socket.addEventListener("close", (event) =>
      this.close(`close code ${event.code}`, event.code === UNAVAILABLE_CLOSE_CODE),
    );
    socket.addEventListener("error", () => this.close("a network error"));
  }

  /**
   * Sends a message that has no result unless it is refused.
   *
   * @param {object} message
   */
  sendTell(message) {
    const refusal = this.#trySend(message);
    if (refusal === undefined) {
      this.#tellCount++;
    } else {
      // Later, so that a listener which sends again does not recurse.
      setTimeout(() => this.#listener.onRefused(refusal));
    }
  }

  /**
   * Sends `message`, or returns why it did not.
   *
   * @param {object} message
   * @returns {Refused | undefined}
   */
  #trySend(message) {
    let text;
    try {
      text = stringifyJson(message);
    } catch (error) {
      return toRefusal(error);
    }
    if (
      text.length * MAX_BYTES_PER_CODE_UNIT > this.maxRequestSize &&
      new TextEncoder().encode(text).length > this.maxRequestSize
    ) {
      const explanation = `the limit is ${this.maxRequestSize} bytes per message`;
      return { outcome: "refused", reason: "too_large", message: explanation };
    }
    this.#socket.send(text);
    return undefined;
  }

  /**
   * Sends a request. `callback` runs once, in the order of the gateway's messages.
   *
   * @param {object} message
   * @param {number} timeoutMillis
   * @param {(outcome: Outcome<unknown>) => void} callback
   */
  sendRequest(message, timeoutMillis, callback) {
    const id = this.#nextId++;
    const refusal = this.#trySend({ id, ...message });
    if (refusal !== undefined) {
      callback(refusal);
      return;
    }
    /** @param {Outcome<unknown>} outcome */
    const resolve = (outcome) => {
      clearTimeout(timer);
      this.#resolversById.delete(id);
      callback(outcome);
      if (this.#closesWhenIdle) {
        this.closeWhenIdle();
      }
    };
    const timer = setTimeout(
      () => resolve({ outcome: "unknown", message: `no result within ${timeoutMillis} ms` }),
      timeoutMillis,
    );
    this.#resolversById.set(id, resolve);
  }

  /** Closes once every pending request has its result. */
  closeWhenIdle() {
    this.#closesWhenIdle = true;
    if (this.#resolversById.size === 0) {
      this.close("the client moves to another gateway");
    }
  }

  /**
   * Closes after the gateway has read the one-way messages, which a reset would discard.
   *
   * @param {string} cause
   */
  closeGracefully(cause) {
    this.#usesCloseHandshake = this.#tellCount > 0;
    this.close(cause);
  }

  /**
   * @param {string} cause
   * @param {boolean} [areRequestsRefused] Whether the pending requests were certainly not handled.
   */
  close(cause, areRequestsRefused = false) {
    if (this.#isClosed) {
      return;
    }
    this.#isClosed = true;
    clearInterval(this.#heartbeat);
    this.#closeSocket();
    this.#endRequests(cause, areRequestsRefused);
    this.#listener.onSocketClose();
  }

  #closeSocket() {
    const socket = this.#socket;
    if (!socket.terminate) {
      socket.close();
    } else if (this.#usesCloseHandshake) {
      const timeoutMillis = CHECKS_PER_SILENCE_TIMEOUT * this.#checkIntervalMillis;
      const timer = setTimeout(() => socket.terminate?.(), timeoutMillis);
      socket.addEventListener("close", () => clearTimeout(timer));
      socket.close();
    } else {
      socket.terminate();
    }
  }

  /**
   * @param {string} cause
   * @param {boolean} areRequestsRefused
   */
  #endRequests(cause, areRequestsRefused) {
    if (this.#areRequestsEnded) {
      return;
    }
    this.#areRequestsEnded = true;
    for (const resolve of [...this.#resolversById.values()]) {
      const message = `the connection ended: ${cause}`;
      resolve(
        areRequestsRefused
          ? { outcome: "refused", reason: "unavailable", message }
          : { outcome: "unknown", message },
      );
    }
    this.#listener.onClose(!this.#isClosed);
    for (let index = this.#readTellCount; index < this.#tellCount; index++) {
      const message = "the gateway closed before it read this one-way message";
      this.#listener.onRefused({ outcome: "refused", reason: "unavailable", message });
    }
  }

  /** Counts checks instead of time, so that a paused page does not blame the gateway. */
  #checkSilence() {
    this.#silentCheckCount++;
    if (this.#silentCheckCount > CHECKS_PER_SILENCE_TIMEOUT) {
      this.close("the gateway is silent");
    } else if (this.#silentCheckCount === 2 && this.#isOpen) {
      this.#trySend({ op: "ping", id: 0 });
    }
  }

  /** @param {Uint8Array} part */
  #handlePart(part) {
    const [flags = 0] = part;
    const isLast = (flags & LAST_PART_FLAG) !== 0;
    const parts = flags & UPDATE_STREAM_FLAG ? this.#updateParts : this.#resultParts;
    const text = parts.text + parts.decoder.decode(part.subarray(1), { stream: !isLast });
    parts.text = isLast ? "" : text;
    this.#silentCheckCount = 0;
    if (isLast) {
      this.#handleMessage(text);
    }
  }

  /** @param {string} text */
  #handleMessage(text) {
    if (this.#isClosed) {
      return;
    }
    this.#silentCheckCount = 0;
    /** @type {ResultMessage | WatchMessage | GatewaysMessage | ClosingMessage} */
    const message = parseJson(text);
    if (message.op === "update" || message.op === "detached" || message.op === "ended") {
      this.#listener.onWatchMessage(message);
    } else if (message.op === "gateways") {
      this.#listener.onGateways(message.other_gateways);
    } else if (message.op === "closing") {
      this.#readTellCount = message.tell_count;
      if (message.updates_follow) {
        this.#endRequests("the gateway is unavailable", true);
      }
    } else if (message.op === "result") {
      const outcome = toOutcome(message);
      if (message.id !== undefined) {
        this.#resolversById.get(message.id)?.(outcome);
      } else if (outcome.outcome === "refused") {
        this.#listener.onRefused(outcome);
      }
    }
  }
}

/**
 * Converts the error of a number that JSON lacks, and throws any other.
 *
 * @param {unknown} error
 * @returns {Refused}
 */
export function toRefusal(error) {
  if (error instanceof RangeError) {
    return { outcome: "refused", reason: "malformed", message: error.message };
  }
  throw error;
}

/**
 * @param {ResultMessage} message
 * @returns {Outcome<unknown>}
 */
function toOutcome(message) {
  switch (message.outcome) {
    case "ok":
      return addJsonForm({
        outcome: "ok",
        value: message.value,
        fencingToken: BigInt(message.fencing_token ?? 0),
      });
    case "refused":
      return { outcome: "refused", reason: message.reason, message: message.message };
    default:
      return { outcome: "unknown", message: message.message };
  }
}
