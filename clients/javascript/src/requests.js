import { encodeRequest, encodeTrace } from "./frames.js";
import { checkBodySize, checkNames, createRefusal, createUnknown } from "./outcomes.js";

/** @import { Outcome, Refused, Unknown } from "./types.js" */

/**
 * @typedef {object} Request
 * @property {number} operation
 * @property {string} actor
 * @property {string} method
 * @property {Uint8Array} body
 * @property {string} [traceparent]
 * @property {(outcome: Outcome<Uint8Array | undefined>) => void} onOutcome
 */

export const OPERATIONS = { call: 0, tell: 1, create: 2, lookup: 3 };

const MAX_WAITING_COUNT = 256;

/** The messages that are sent at most once: those that wait for a connection, and those in flight. */
export class Requests {
  #timeoutMillis;
  /** @type {((frame: Uint8Array) => void) | undefined} Defined while a gateway reads frames. */
  #send;
  #maxBodySize = 0;
  #nextId = 1;
  /** @type {{ request: Request, deadlineMillis: number }[]} */
  #waiting = [];
  /** @type {Map<number, { request: Request, deadlineMillis: number }>} In the order of deadlines. */
  #pendingById = new Map();

  /** @param {number} timeoutMillis Applies to the wait for a connection, and again to the result. */
  constructor(timeoutMillis) {
    this.#timeoutMillis = timeoutMillis;
  }

  /**
   * @param {Request} request
   * @param {number} nowMillis
   */
  add(request, nowMillis) {
    const entry = { request, deadlineMillis: nowMillis + this.#timeoutMillis };
    const refusal =
      checkNames(request.actor, request.method) ??
      (this.#send && checkBodySize(request.body, this.#maxBodySize));
    if (refusal !== undefined) {
      request.onOutcome(refusal);
    } else if (this.#send !== undefined) {
      const id = this.#nextId++;
      this.#pendingById.set(id, entry);
      if (request.traceparent) {
        this.#send(encodeTrace({ traceparent: request.traceparent }));
      }
      this.#send(encodeRequest({ id, ...request }));
    } else if (this.#waiting.length < MAX_WAITING_COUNT) {
      this.#waiting.push(entry);
    } else {
      request.onOutcome(createUnavailable());
    }
  }

  /**
   * @param {(frame: Uint8Array) => void} send
   * @param {number} maxBodySize
   * @param {number} nowMillis
   */
  resume(send, maxBodySize, nowMillis) {
    this.poll(nowMillis);
    this.#send = send;
    this.#maxBodySize = maxBodySize;
    this.#waiting.splice(0).forEach(({ request }) => this.add(request, nowMillis));
  }

  suspend() {
    this.#send = undefined;
  }

  /** @param {number} id */
  takePending(id) {
    const request = this.#pendingById.get(id)?.request;
    this.#pendingById.delete(id);
    return request;
  }

  /** @param {Refused | Unknown} outcome */
  endPending(outcome) {
    this.suspend();
    this.#pendingById.forEach((_, id) => this.takePending(id)?.onOutcome(outcome));
  }

  /**
   * Like `endPending`, but the tells continue to wait for a refusal.
   *
   * @param {Unknown} outcome
   */
  endPendingExceptTells(outcome) {
    this.suspend();
    for (const [id, { request }] of this.#pendingById) {
      if (request.operation !== OPERATIONS.tell) {
        this.takePending(id)?.onOutcome(outcome);
      }
    }
  }

  /** @param {Refused} refusal */
  refuseWaiting(refusal) {
    this.#waiting.splice(0).forEach(({ request }) => request.onOutcome(refusal));
  }

  /** @param {number} nowMillis */
  poll(nowMillis) {
    while (this.#waiting[0] !== undefined && this.#waiting[0].deadlineMillis <= nowMillis) {
      this.#waiting.shift()?.request.onOutcome(createUnavailable());
    }
    for (const [id, { deadlineMillis }] of this.#pendingById) {
      if (deadlineMillis > nowMillis) {
        break;
      }
      this.takePending(id)?.onOutcome(createUnknown(`no result within ${this.#timeoutMillis} ms`));
    }
  }
}

function createUnavailable() {
  return createRefusal("unavailable", "no gateway is connected");
}
