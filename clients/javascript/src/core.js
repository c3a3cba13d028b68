import { Channels } from "./channels.js";
import {
  decodeFrames,
  encodeHello,
  encodeLeave,
  encodePong,
  encodeToken,
  ProtocolError,
} from "./frames.js";
import { GatewayList } from "./gateways.js";
import {
  checkNames,
  createRefusal,
  createUnknown,
  toOutcome,
  toRefusal,
  UNAVAILABLE_STATUS,
} from "./outcomes.js";
import { Parts } from "./parts.js";
import { Requests } from "./requests.js";

/** @import { Start } from "./event-channel.js" */
/** @import { GatewayFrame } from "./frames.js" */
/** @import { Input } from "./input-channel.js" */
/** @import { Request } from "./requests.js" */
/** @import { Limits, Refused, TopicListener, Unknown, WatchListener } from "./types.js" */

/**
 * All that the core needs from outside. No function here, and no callback, may call the core
 * before it returns.
 *
 * @typedef {object} Environment
 * @property {() => number} getMillis A monotonic clock, in whole milliseconds from 0.
 * @property {() => number} getSuspendedMillis The part of `getMillis` that was inferred from the
 *   wall clock. The times in frames omit it, so that a false step can only expire inputs early.
 * @property {() => number} getRandom From 0 to below 1.
 * @property {(requestId: number) => void} requestToken Leads to `handleToken`, or to `handleTokenFailure`.
 * @property {(url: string) => void} openSocket Leads to `handleOpen`, `handleMessage` and `handleClose`.
 * @property {(message: Uint8Array) => void} sendMessage
 * @property {() => void} closeSocket Passes on no further event of the socket.
 * @property {(isConnected: boolean) => void} onConnectionChange
 * @property {(refusal: Refused) => void} onRefused
 */

/**
 * @typedef {object} CoreOptions
 * @property {string[]} urls
 * @property {string} player
 * @property {boolean} discoversGateways
 * @property {number} requestTimeoutMillis
 * @property {number | undefined} silenceTimeoutMillis
 */

const PROTOCOL_VERSION = 1;
const STREAM_SIZE = 16;
const STOP_ACTION = 0;
const POLL_INTERVAL_MILLIS = 100;
const MIN_RECONNECT_DELAY_MILLIS = 20;
const MAX_RECONNECT_DELAY_MILLIS = 2_000;
const MIN_RENEWAL_DELAY_MILLIS = 250;
const MAX_RENEWAL_DELAY_MILLIS = 30_000;
const PINGS_PER_SILENCE_TIMEOUT = 3;
const DEFAULT_SILENCE_TIMEOUT_MILLIS = 3_000;
/** A token's and a connection's timeout grow to this multiple, so that a slow one succeeds at last. */
const MAX_TIMEOUT_FACTOR = 4;
/** A connection's timeout grows once each gateway has timed out, or this many have. */
const MAX_ROUND_LENGTH = 4;

/**
 * @param {number} timeoutMillis
 * @param {number} stepCount
 */
function extendTimeout(timeoutMillis, stepCount) {
  return timeoutMillis * Math.min(1 + stepCount, MAX_TIMEOUT_FACTOR);
}

/**
 * The client without I/O, timers or JSON.
 *
 * | State          | Event                                               | Next state     |
 * | WAITING        | Its deadline                                        | AWAITING_TOKEN |
 * | AWAITING_TOKEN | A token; a failure or its deadline                  | CONNECTING; WAITING |
 * | CONNECTING     | `WELCOME` and `PING`                                | READY          |
 * | READY          | `moveTo`                                            | LEAVING        |
 * | The last three | `GOODBYE`, the socket's end, silence or a violation | WAITING        |
 * | LEAVING        | Its deadline                                        | WAITING        |
 * | READY, LEAVING | `stop`                                              | STOPPING       |
 * | STOPPING       | `GOODBYE`, the socket's end or its deadline         | STOPPED        |
 * | Any other      | `stop`, or a `GOODBYE` that says so                 | STOPPED        |
 */
export class ClientCore {
  #options;
  #environment;
  #gateways;
  #requests;
  #stream;
  #channels;
  #resultParts = new Parts();
  /** @type {"WAITING" | "AWAITING_TOKEN" | "CONNECTING" | "READY" | "LEAVING" | "STOPPING" | "STOPPED"} */
  #state = "WAITING";
  /** Ends the state. In READY it is the time of the next request for a token. */
  #deadlineMillis = 0;
  #epoch = 0;
  #ticket = 0;
  /** @type {string | undefined} That of the first `WELCOME`. */
  #caller;
  #failureCount = 0;
  /** The connections that have timed out since the last one was ready. */
  #connectTimeoutCount = 0;
  /** The requests for a token that have timed out in a row. */
  #tokenTimeoutCount = 0;
  #token = "";
  /** The only request for a token whose answer counts. */
  #tokenRequestId = 0;
  #renewalDelayMillis = 0;
  /** @type {(Limits & { pingMillis: number }) | undefined} */
  #welcome;
  #silenceMillis = 0;
  #lastPollMillis = 0;
  #stopRefusal = createRefusal("unavailable", "the client was closed");

  /**
   * @param {CoreOptions} options
   * @param {Environment} environment
   */
  constructor(options, environment) {
    this.#options = options;
    this.#environment = environment;
    this.#gateways = new GatewayList(options.urls);
    this.#requests = new Requests(options.requestTimeoutMillis);
    this.#channels = new Channels(environment.getSuspendedMillis);
    this.#stream = new Uint8Array(STREAM_SIZE).map(() => environment.getRandom() * 256);
    const refusal = checkNames(options.player);
    if (refusal !== undefined) {
      throw new RangeError(`options.player is invalid: ${refusal.message}`);
    }
  }

  get isConnected() {
    return this.#state === "READY";
  }

  /** The latest time for the next `poll`. */
  get nextPollMillis() {
    return this.#state === "STOPPED"
      ? Infinity
      : Math.min(this.#deadlineMillis, this.#lastPollMillis + POLL_INTERVAL_MILLIS);
  }

  get #hasSocket() {
    return ["CONNECTING", "READY", "LEAVING", "STOPPING"].includes(this.#state);
  }

  get #isClosed() {
    return this.#state === "STOPPING" || this.#state === "STOPPED";
  }

  get #silenceTimeoutMillis() {
    const { silenceTimeoutMillis } = this.#options;
    if (this.#welcome !== undefined) {
      return Math.max(
        silenceTimeoutMillis ?? 0,
        PINGS_PER_SILENCE_TIMEOUT * this.#welcome.pingMillis,
      );
    }
    const roundLength = Math.min(this.#gateways.length, MAX_ROUND_LENGTH);
    return extendTimeout(
      silenceTimeoutMillis ?? DEFAULT_SILENCE_TIMEOUT_MILLIS,
      Math.floor(this.#connectTimeoutCount / roundLength),
    );
  }

  /** @param {Request} request */
  sendRequest(request) {
    if (this.#isClosed) {
      request.onOutcome(this.#stopRefusal);
    } else {
      this.#requests.add(request, this.#environment.getMillis());
    }
  }

  /**
   * @param {string} actor
   * @param {Input} input
   */
  sendInput(actor, input) {
    if (this.#isClosed) {
      input.onOutcome(this.#stopRefusal);
    } else {
      this.#channels.addInput(actor, input);
    }
  }

  /**
   * Returns the function that cancels the watch.
   *
   * @param {string} actor
   * @param {Required<WatchListener<Uint8Array>>} listener
   */
  addWatch(actor, listener) {
    if (this.#isClosed) {
      listener.onRefused(this.#stopRefusal);
      return () => {};
    }
    return this.#channels.addWatch(actor, listener);
  }

  /**
   * Returns the function that cancels the subscription.
   *
   * @param {string} actor
   * @param {Required<TopicListener<Uint8Array>>} listener
   * @param {Start} start
   */
  addSubscription(actor, listener, start) {
    if (this.#isClosed) {
      listener.onRefused(this.#stopRefusal);
      return () => {};
    }
    return this.#channels.addSubscription(actor, listener, start);
  }

  /**
   * Returns whether a move to the gateway at `url` has begun.
   *
   * @param {string} url
   */
  moveTo(url) {
    const nowMillis = this.#environment.getMillis();
    if (this.#state !== "READY" || !this.#gateways.tryPrefer(url, nowMillis)) {
      return false;
    }
    this.#state = "LEAVING";
    this.#deadlineMillis = nowMillis + this.#options.requestTimeoutMillis;
    this.#requests.suspend();
    this.#channels.suspend();
    this.#environment.sendMessage(encodeLeave());
    this.#environment.onConnectionChange(false);
    return true;
  }

  /** @param {Refused} [refusal] The outcome of the watches, and of what was never sent. */
  stop(refusal = this.#stopRefusal) {
    if (this.#isClosed) {
      return;
    }
    this.#stopRefusal = refusal;
    const wasConnected = this.isConnected;
    this.#requests.endPendingExceptTells(createUnknown(refusal.message));
    this.#requests.refuseWaiting(refusal);
    this.#channels.stop(refusal);
    if (wasConnected) {
      this.#environment.sendMessage(encodeLeave());
      this.#environment.onConnectionChange(false);
    }
    if (wasConnected || this.#state === "LEAVING") {
      // A reset would discard the messages that the gateway has not read yet, and their refusals.
      this.#state = "STOPPING";
      this.#deadlineMillis = this.#environment.getMillis() + this.#options.requestTimeoutMillis;
    } else {
      this.#environment.closeSocket();
      this.#state = "STOPPED";
    }
  }

  /** Applies the timeouts. */
  poll() {
    const nowMillis = this.#environment.getMillis();
    this.#silenceMillis += this.#measureSincePoll(nowMillis);
    this.#lastPollMillis = nowMillis;
    this.#requests.poll(nowMillis);
    this.#channels.poll(nowMillis);
    if (this.#hasSocket && !this.#isClosed && this.#silenceMillis > this.#silenceTimeoutMillis) {
      this.#connectTimeoutCount += this.#welcome === undefined ? 1 : 0;
      this.handleClose("the gateway is silent");
    } else if (nowMillis >= this.#deadlineMillis) {
      this.#handleDeadline();
    }
  }

  /**
   * @param {number} requestId
   * @param {string} token Empty for a gateway without tokens.
   */
  handleToken(requestId, token) {
    if (requestId !== this.#tokenRequestId) {
      return;
    }
    if (this.#state === "AWAITING_TOKEN") {
      this.#token = token;
      this.#tokenTimeoutCount = 0;
      this.#state = "CONNECTING";
      this.#deadlineMillis = Infinity;
      this.#resetSilence();
      this.#environment.openSocket(this.#gateways.currentUrl);
    } else if (this.#state === "READY" && token !== this.#token) {
      this.#token = token;
      this.#deadlineMillis = Infinity;
      this.#environment.sendMessage(encodeToken({ token }));
    } else if (this.#state === "READY") {
      this.#scheduleRenewal();
    }
  }

  /**
   * @param {number} requestId
   * @param {string} cause
   */
  handleTokenFailure(requestId, cause) {
    if (requestId === this.#tokenRequestId && this.#state === "AWAITING_TOKEN") {
      this.#scheduleReconnect(0);
      this.#environment.onRefused(createRefusal("unavailable", `cannot connect: ${cause}`));
    } else if (requestId === this.#tokenRequestId && this.#state === "READY") {
      this.#scheduleRenewal();
    }
  }

  handleOpen() {
    this.#resetSilence();
    this.#environment.sendMessage(
      encodeHello({
        version: PROTOCOL_VERSION,
        stream: this.#stream,
        epoch: this.#epoch,
        token: this.#token,
        player: this.#options.player,
        ticket: this.#ticket,
      }),
    );
  }

  /** @param {Uint8Array} message */
  handleMessage(message) {
    try {
      for (const frame of decodeFrames(message)) {
        if (this.#hasSocket) {
          this.#handleFrame(frame);
        }
      }
      this.#resetSilence();
    } catch (error) {
      if (!(error instanceof ProtocolError)) {
        throw error;
      }
      const cause = `the gateway violated the protocol: ${error.message}`;
      this.handleClose(cause);
      this.#environment.onRefused(createRefusal("unavailable", cause));
    }
  }

  /** @param {string} cause */
  handleClose(cause) {
    if (this.#hasSocket) {
      this.#endConnection(createUnknown(`the connection ended: ${cause}`), 0);
    }
  }

  /** @param {GatewayFrame} frame */
  #handleFrame(frame) {
    if (frame.type === "GOODBYE") {
      this.#handleGoodbye(frame);
    } else if ((frame.type === "WELCOME") !== (this.#welcome === undefined)) {
      throw new ProtocolError(
        `a connection must begin with its only WELCOME, but got ${frame.type}`,
      );
    } else if (frame.type === "WELCOME") {
      this.#handleWelcome(frame);
    } else if (frame.type === "PING") {
      this.#handlePing(frame.pingId);
    } else if (frame.type === "GATEWAYS") {
      this.#gateways.addNamedUrls(this.#options.discoversGateways ? frame.urls : []);
    } else if (this.#state === "CONNECTING") {
      throw new ProtocolError(`a PING must follow WELCOME, but got ${frame.type}`);
    } else if (frame.type === "RENEW") {
      if (this.#state === "READY") {
        this.#renewalDelayMillis = MIN_RENEWAL_DELAY_MILLIS;
        this.#requestToken();
      }
    } else if (frame.type === "UNCONFIRMED") {
      this.#environment.onRefused(
        createRefusal("internal_error", "a host has not confirmed the tells of this connection"),
      );
    } else if (frame.type === "RESULT") {
      this.#handleResult(frame);
    } else if (frame.type === "PART" && frame.channel === 0) {
      this.#resultParts.add(frame.bytes);
    } else {
      this.#channels.handleFrame(frame);
    }
  }

  /**
   * What waits, and each channel, belongs to the first caller.
   *
   * @param {Extract<GatewayFrame, { type: "WELCOME" }>} frame
   */
  #handleWelcome(frame) {
    this.#caller ??= frame.caller;
    if (frame.caller !== this.#caller) {
      const refusal = createRefusal(
        "unauthenticated",
        `the token is for caller=${frame.caller}, expected ${this.#caller}; create a new client`,
      );
      this.#environment.onRefused(refusal);
      this.stop(refusal);
      return;
    }
    this.#welcome = frame;
    this.#epoch++;
    this.#ticket = frame.ticket;
    this.#gateways.handleWelcome(frame.url);
  }

  /** @param {number} pingId */
  #handlePing(pingId) {
    const suspendedMillis = this.#environment.getSuspendedMillis();
    const nowMillis = this.#environment.getMillis();
    const send = this.#environment.sendMessage;
    send(encodePong({ pingId, clientMillis: nowMillis - suspendedMillis }));
    if (this.#state === "CONNECTING" && this.#welcome !== undefined) {
      this.#state = "READY";
      this.#failureCount = 0;
      this.#connectTimeoutCount = 0;
      this.#channels.resume(send, this.#welcome);
      this.#requests.resume(send, this.#welcome.maxBodySize, nowMillis);
      this.#environment.onConnectionChange(true);
    }
  }

  /** @param {Extract<GatewayFrame, { type: "RESULT" }>} frame */
  #handleResult({ id, status, fencingToken, body }) {
    const outcome = toOutcome(status, this.#resultParts.takeBody(body), fencingToken);
    const request = this.#requests.takePending(id);
    if (request !== undefined && outcome.outcome === "ok") {
      this.#channels.handleReply(request.actor, fencingToken);
    }
    request?.onOutcome(outcome);
  }

  /** @param {Extract<GatewayFrame, { type: "GOODBYE" }>} frame */
  #handleGoodbye({ status, action, delayMillis, message }) {
    const refusal = toRefusal(status, message);
    const isUnavailable = status === UNAVAILABLE_STATUS;
    if (!isUnavailable || this.#state === "CONNECTING") {
      this.#environment.onRefused(refusal);
    }
    const outcome = isUnavailable ? refusal : createUnknown(`the connection ended: ${message}`);
    this.#endConnection(outcome, delayMillis);
    if (action === STOP_ACTION) {
      this.stop(refusal);
    }
  }

  #handleDeadline() {
    switch (this.#state) {
      case "WAITING":
        this.#state = "AWAITING_TOKEN";
        this.#requestToken();
        break;
      case "AWAITING_TOKEN":
        this.#tokenTimeoutCount++;
        this.handleTokenFailure(this.#tokenRequestId, "the request for a token timed out");
        break;
      case "READY":
        this.#requestToken();
        break;
      case "LEAVING":
      case "STOPPING":
        this.handleClose("no GOODBYE has answered LEAVE");
        break;
    }
  }

  #requestToken() {
    const timeoutMillis = extendTimeout(
      this.#options.requestTimeoutMillis,
      this.#tokenTimeoutCount,
    );
    this.#deadlineMillis = this.#environment.getMillis() + timeoutMillis;
    this.#environment.requestToken(++this.#tokenRequestId);
  }

  #scheduleRenewal() {
    this.#deadlineMillis = this.#environment.getMillis() + this.#renewalDelayMillis;
    this.#renewalDelayMillis = Math.min(2 * this.#renewalDelayMillis, MAX_RENEWAL_DELAY_MILLIS);
  }

  #resetSilence() {
    // The next poll adds the time since the last one, of which this part was not silent.
    this.#silenceMillis = -this.#measureSincePoll(this.#environment.getMillis());
  }

  /**
   * A long time between two polls is a pause of this program, for which the gateway is not blamed.
   *
   * @param {number} nowMillis
   */
  #measureSincePoll(nowMillis) {
    return Math.min(
      nowMillis - this.#lastPollMillis,
      this.#silenceTimeoutMillis / PINGS_PER_SILENCE_TIMEOUT,
    );
  }

  /**
   * @param {Refused | Unknown} outcome That of the pending requests.
   * @param {number} minDelayMillis
   */
  #endConnection(outcome, minDelayMillis) {
    const oldState = this.#state;
    this.#environment.closeSocket();
    this.#welcome = undefined;
    this.#resultParts.clear();
    this.#requests.endPending(outcome);
    if (oldState === "STOPPING") {
      this.#state = "STOPPED";
      return;
    }
    this.#scheduleReconnect(minDelayMillis);
    if (oldState !== "CONNECTING") {
      this.#channels.detach();
    }
    if (oldState === "READY") {
      this.#environment.onConnectionChange(false);
    }
  }

  /**
   * The delay doubles once every gateway has been tried, and jitter spreads the clients.
   *
   * @param {number} minDelayMillis
   */
  #scheduleReconnect(minDelayMillis) {
    const nowMillis = this.#environment.getMillis();
    const roundCount = Math.floor(this.#failureCount++ / this.#gateways.length);
    const backoffMillis = Math.min(
      MAX_RECONNECT_DELAY_MILLIS,
      MIN_RECONNECT_DELAY_MILLIS * 2 ** roundCount,
    );
    const jitterFactor = 0.5 + this.#environment.getRandom() / 2;
    this.#gateways.selectNext(nowMillis);
    this.#state = "WAITING";
    this.#deadlineMillis = nowMillis + minDelayMillis + Math.ceil(backoffMillis * jitterFactor);
  }
}
