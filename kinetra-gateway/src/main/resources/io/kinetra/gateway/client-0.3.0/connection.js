import { addJsonForm } from "./fence.js";
import { parseJson, stringifyJson } from "./json.js";

/** @import { ClosingMessage, GatewaysMessage, LateMessage, Outcome, Refused, ResultMessage, Socket, WatchMessage } from "./types.js" */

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

/** The share of the time until the closing check that a deadline uses; timers can be early. */
const DEADLINE_SHARE = 0.95;

/** How much faster than the gateway's clock the client's may run. */
const MAX_CLOCK_DRIFT = 0.0002;

/** Before it closes with this code, a gateway answers every request that it has accepted. */
const UNAVAILABLE_CLOSE_CODE = 4503;

/** The flags in the first byte of a binary message, which is one part of a long JSON message. */
const LAST_PART_FLAG = 1;
const UPDATE_STREAM_FLAG = 2;

/**
 * One WebSocket: it matches results to requests, and closes itself when the gateway is silent. Each
 * message has a deadline before which that does not happen, so the gateway can tell which messages
 * may have been overtaken through another connection.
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
  #lastCheckMillis = performance.now();
  /** The latest deadline that was sent, on the client's clock. */
  #deadlineMillis = 0;
  /** @type {{ gatewayMillis: number, clientMillis: number } | undefined} */
  #clockSample;
  #isOpen = false;
  #areRequestsEnded = false;
  #isClosed = false;
  #closesWhenIdle = false;
  #usesCloseHandshake = false;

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
    this.#send(message);
    this.#tellCount++;
  }

  /**
   * @param {object} message
   * @param {number} [extensionMillis] How much longer than usual the client stays with a silent gateway.
   */
  #send(message, extensionMillis = 0) {
    const nowMillis = performance.now();
    const remainingMillis =
      Math.max(0, this.#lastCheckMillis + this.#checkIntervalMillis - nowMillis) +
      Math.max(0, CHECKS_PER_SILENCE_TIMEOUT - this.#silentCheckCount) * this.#checkIntervalMillis;
    const deadlineMillis = Math.max(
      this.#deadlineMillis,
      nowMillis + DEADLINE_SHARE * remainingMillis + extensionMillis,
    );
    const deadline = this.#toGatewayMillis(deadlineMillis);
    if (Number.isSafeInteger(deadline)) {
      this.#deadlineMillis = deadlineMillis;
      this.#socket.send(stringifyJson({ ...message, deadline }));
    } else {
      this.#socket.send(stringifyJson(message));
    }
  }

  /**
   * Notes that the gateway's clock for this connection has reached `gatewayMillis`.
   *
   * @param {number} gatewayMillis
   */
  handleClock(gatewayMillis) {
    const clientMillis = performance.now();
    if (gatewayMillis > this.#toGatewayMillis(clientMillis)) {
      this.#clockSample = { gatewayMillis, clientMillis };
    }
  }

  /**
   * Returns a lower bound on the gateway's clock at `clientMillis`.
   *
   * @param {number} clientMillis
   */
  #toGatewayMillis(clientMillis) {
    const sample = this.#clockSample;
    return sample === undefined
      ? -Infinity
      : Math.floor(
          sample.gatewayMillis + (clientMillis - sample.clientMillis) * (1 - MAX_CLOCK_DRIFT),
        );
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
    this.#send({ id, ...message });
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
    this.#lastCheckMillis = performance.now();
    if (
      this.#silentCheckCount > CHECKS_PER_SILENCE_TIMEOUT &&
      this.#lastCheckMillis >= this.#deadlineMillis
    ) {
      this.close("the gateway is silent");
    } else if (this.#silentCheckCount === 2 && this.#isOpen) {
      this.#send({ op: "ping", id: 0 });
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
    /** @type {ResultMessage | WatchMessage | GatewaysMessage | LateMessage | ClosingMessage} */
    const message = parseJson(text);
    if (message.op === "update" || message.op === "detached" || message.op === "ended") {
      this.#listener.onWatchMessage(message);
    } else if (message.op === "gateways") {
      this.#listener.onGateways(message.other_gateways);
    } else if (message.op === "late") {
      this.handleClock(message.clock);
      // The ping takes as long as the held messages did, so the usual deadline may never suffice.
      this.#send({ op: "ping", id: 0 }, message.held);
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
