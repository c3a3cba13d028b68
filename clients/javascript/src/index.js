import { DeviceClock } from "./clock.js";
import { ClientCore } from "./core.js";
import { NO_BYTES } from "./frames.js";
import { parseJson, stringifyJson } from "./json.js";
import { createRefusal, createUnknown } from "./outcomes.js";
import { OPERATIONS } from "./requests.js";

export { Decimal } from "./json.js";

/** @import { BodyFormat, Socket } from "./types.js" */

/**
 * @template T
 * @typedef {import("./types.js").Outcome<T>} Outcome
 */
/**
 * @template T
 * @typedef {import("./types.js").Update<T>} Update
 */
/**
 * @template T
 * @typedef {import("./types.js").WatchListener<T>} WatchListener
 */
/**
 * @template T
 * @typedef {import("./types.js").TopicListener<T>} TopicListener
 */
/** @typedef {import("./types.js").SubscribeOptions} SubscribeOptions */
/** @typedef {import("./types.js").Refused} Refused */
/** @typedef {import("./types.js").ClientOptions} ClientOptions */
/** @typedef {import("./types.js").InputOptions} InputOptions */

const ENCODER = new TextEncoder();
const DECODER = new TextDecoder();

/**
 * Calls and watches actors, which are named `kind/name`. It connects to one gateway at a time,
 * moves to the next when that one fails, and continues its watches, subscriptions and inputs there.
 *
 * A body is sent as JSON, unless it is a `Uint8Array`.
 */
export class KinetraClient {
  #options;
  #core;
  #clock = new DeviceClock();
  #isClosed = false;
  /** @type {Socket | undefined} */
  #socket;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #pollTimer;
  #pollMillis = Infinity;

  /** @param {ClientOptions} options */
  constructor(options) {
    const WebSocket = options.WebSocket ?? /** @type {any} */ (globalThis.WebSocket);
    this.#options = { ...options };
    this.#core = new ClientCore(
      {
        urls: options.urls,
        player: options.player ?? "",
        discoversGateways: options.discoversGateways ?? true,
        requestTimeoutMillis: options.requestTimeoutMillis ?? 5_000,
        silenceTimeoutMillis: options.silenceTimeoutMillis,
      },
      {
        getMillis: () => this.#clock.getMillis(),
        getSuspendedMillis: () => this.#clock.getSuspendedMillis(),
        getRandom: Math.random,
        requestToken: (requestId) => queueMicrotask(() => this.#fetchToken(requestId)),
        openSocket: (url) => this.#openSocket(WebSocket, url),
        sendMessage: (message) => this.#socket?.send(message),
        closeSocket: () => this.#closeSocket(),
        onConnectionChange: (isConnected) =>
          queueMicrotask(() => this.#options.onConnectionChange?.(isConnected)),
        onRefused: (refusal) => queueMicrotask(() => this.#options.onRefused?.(refusal)),
      },
    );
    if (WebSocket === undefined) {
      throw new TypeError("this runtime has no WebSocket; set options.WebSocket to the ws package");
    }
    this.#poll();
  }

  get isConnected() {
    return this.#core.isConnected;
  }

  /**
   * Calls a method of an actor, at most once. While the client is disconnected, the call waits for
   * a connection.
   *
   * @template [T=unknown]
   * @param {string} actor
   * @param {string} method
   * @param {unknown} [body]
   * @param {{ format?: BodyFormat, traceparent?: string }} [options] `traceparent` is the W3C
   *   header of the trace that the call continues.
   * @returns {Promise<Outcome<T>>}
   */
  call(actor, method, body, options) {
    return this.#request(OPERATIONS.call, actor, method, body, options);
  }

  /**
   * Sends a one-way message, at most once. Returns false, and sends nothing, while the client is
   * disconnected.
   *
   * @param {string} actor
   * @param {string} method
   * @param {unknown} [body]
   */
  tell(actor, method, body) {
    if (this.isConnected) {
      void this.#request(OPERATIONS.tell, actor, method, body).then((outcome) => {
        if (outcome.outcome === "refused") {
          // A later task, so that a listener which sends again does not starve the event loop.
          setTimeout(() => this.#options.onRefused?.(outcome));
        }
      });
    }
    return this.isConnected;
  }

  /**
   * Sends a numbered input, and repeats it on each new connection until it has its outcome. The
   * actor handles this client's inputs in order, and none twice.
   *
   * @template [T=unknown]
   * @param {string} actor
   * @param {string} method
   * @param {unknown} [body]
   * @param {InputOptions} [options]
   * @returns {Promise<Outcome<T | undefined>>}
   */
  sendInput(actor, method, body, { lifetimeMillis, expectsReply = false, format } = {}) {
    if (lifetimeMillis !== undefined && !(lifetimeMillis >= 0 && lifetimeMillis < 2 ** 31)) {
      throw new RangeError(`lifetimeMillis=${lifetimeMillis} must be from 0 to below 2^31`);
    }
    const expiryMillis =
      lifetimeMillis === undefined
        ? undefined
        : this.#clock.getMillis() + Math.floor(lifetimeMillis);
    return sendBody(body, format, (bytes, onOutcome) =>
      this.#core.sendInput(actor, {
        method,
        body: bytes,
        expectsReply,
        expiryMillis,
        onOutcome: (outcome) =>
          onOutcome(
            outcome.outcome === "ok" && !expectsReply ? { ...outcome, value: undefined } : outcome,
          ),
      }),
    );
  }

  /**
   * Starts an actor; the reason `already_exists` refuses all callers but one.
   *
   * @param {string} actor
   * @returns {Promise<Outcome<unknown>>}
   */
  create(actor) {
    return this.#request(OPERATIONS.create, actor, "");
  }

  /**
   * Finds the fencing token of an actor's current activation, without starting one.
   *
   * @param {string} actor
   * @returns {Promise<Outcome<unknown>>}
   */
  lookup(actor) {
    return this.#request(OPERATIONS.lookup, actor, "");
  }

  /**
   * Moves to the gateway on the actor's node or machine, if that is another one. Pending requests
   * end first, and watches and inputs continue there. Returns whether a move has begun.
   *
   * @param {string} actor
   */
  async moveNear(actor) {
    const owner = /** @type {Outcome<{ gateway?: string }>} */ (await this.lookup(actor));
    const url = owner.outcome === "ok" ? owner.value?.gateway : undefined;
    return url !== undefined && this.#core.moveTo(url);
  }

  /**
   * Receives the states that an actor and its successors publish, until `cancel` is called.
   *
   * @template [T=unknown]
   * @param {string} actor
   * @param {WatchListener<T>} listener
   * @param {{ format?: BodyFormat }} [options]
   * @returns {{ cancel(): void }}
   */
  watch(actor, listener, options) {
    return this.#openChannel(listener, options?.format, ({ defer, deferValue, onRefused }) =>
      this.#core.addWatch(actor, {
        onUpdate: (update) => deferValue(update, (decoded) => listener.onUpdate(decoded)),
        onDetached: () => defer(() => listener.onDetached?.()),
        onRefused,
      }),
    );
  }

  /**
   * Receives each event of a topic once and in order, or a gap in place of those that are no longer
   * retained, until `cancel` is called.
   *
   * @template [T=unknown]
   * @param {string} topic
   * @param {TopicListener<T>} listener
   * @param {SubscribeOptions} [options]
   * @returns {{ cancel(): void }}
   */
  subscribe(topic, listener, { cursor = "", fromOldest = false, format } = {}) {
    if (!/^([0-9a-f]{2}){0,32}$/.test(cursor)) {
      throw new RangeError(`cursor=${cursor} must be that of an event or a position`);
    }
    return this.#openChannel(listener, format, ({ defer, deferValue, onRefused }) =>
      this.#core.addSubscription(
        topic,
        {
          onEvent: (event) => deferValue(event, (decoded) => listener.onEvent(decoded)),
          onPosition: (position) => defer(() => listener.onPosition?.(position)),
          onRefused,
        },
        { cursor, fromOldest },
      ),
    );
  }

  /**
   * Ends the connection, every watch and subscription, and every pending call and input. The
   * refusals of the last tells still reach `onRefused`.
   */
  close() {
    this.#isClosed = true;
    this.#core.stop();
    this.#schedulePoll();
  }

  /**
   * @param {number} operation
   * @param {string} actor
   * @param {string} method
   * @param {unknown} [body]
   * @param {{ format?: BodyFormat, traceparent?: string }} [options]
   */
  #request(operation, actor, method, body, options) {
    const { format, traceparent } = options ?? {};
    return sendBody(body, format, (bytes, onOutcome) =>
      this.#core.sendRequest({ operation, actor, method, body: bytes, traceparent, onOutcome }),
    );
  }

  /**
   * Lets `open` add a channel whose callbacks run outside the core, and only until it is cancelled.
   *
   * @param {{ onRefused?: (refusal: Refused) => void }} listener
   * @param {BodyFormat | undefined} format
   * @param {(callbacks: {
   *   defer: (callback: () => void) => void,
   *   deferValue: (message: { value: Uint8Array }, callback: (decoded: any) => void) => void,
   *   onRefused: (refusal: Refused) => void,
   * }) => () => void} open Returns the function that cancels the channel.
   */
  #openChannel(listener, format, open) {
    let isActive = true;
    /** @param {() => void} callback */
    const defer = (callback) => queueMicrotask(() => isActive && !this.#isClosed && callback());
    const cancel = () => {
      isActive = false;
      cancelChannel();
    };
    /** @param {Refused} refusal */
    const endChannel = (refusal) => {
      cancel();
      (listener.onRefused ?? this.#options.onRefused)?.(refusal);
    };
    const cancelChannel = open({
      defer,
      deferValue: (message, callback) =>
        defer(() => {
          const decoded = decodeValue(message, format);
          if (decoded === undefined) {
            endChannel(createRefusal("malformed", 'the body is not JSON; set format to "bytes"'));
          } else {
            callback(decoded);
          }
        }),
      onRefused: (refusal) => defer(() => endChannel(refusal)),
    });
    return { cancel };
  }

  #poll() {
    this.#pollMillis = Infinity;
    this.#core.poll();
    this.#schedulePoll();
  }

  #schedulePoll() {
    if (this.#core.nextPollMillis === Infinity) {
      clearTimeout(this.#pollTimer);
    } else if (this.#core.nextPollMillis < this.#pollMillis) {
      this.#pollMillis = this.#core.nextPollMillis;
      clearTimeout(this.#pollTimer);
      this.#pollTimer = setTimeout(
        () => this.#poll(),
        Math.max(1, this.#pollMillis - this.#clock.getMillis()),
      );
    }
  }

  /** @param {number} requestId */
  async #fetchToken(requestId) {
    const { token } = this.#options;
    try {
      this.#core.handleToken(
        requestId,
        (typeof token === "function" ? await token() : token) ?? "",
      );
    } catch (error) {
      this.#core.handleTokenFailure(requestId, String(error));
    }
    this.#schedulePoll();
  }

  /**
   * @param {new (url: string) => Socket} WebSocket
   * @param {string} url
   */
  #openSocket(WebSocket, url) {
    /** @type {Socket} */
    let socket;
    try {
      socket = new WebSocket(url);
    } catch (error) {
      queueMicrotask(() => {
        this.#core.handleClose(String(error));
        this.#options.onRefused?.(createRefusal("unavailable", `cannot connect: ${error}`));
      });
      return;
    }
    this.#socket = socket;
    socket.binaryType = "arraybuffer";
    /** @type {Socket["addEventListener"]} */
    const listen = (type, listener) =>
      socket.addEventListener(type, (event) => {
        if (socket === this.#socket) {
          listener(event);
          this.#schedulePoll();
        }
      });
    listen("open", () => this.#core.handleOpen());
    listen("message", ({ data }) =>
      typeof data === "string"
        ? this.#core.handleClose("the gateway sent a text message")
        : this.#core.handleMessage(new Uint8Array(/** @type {ArrayBuffer} */ (data))),
    );
    listen("close", ({ code }) => this.#core.handleClose(`close code ${code}`));
    listen("error", () => this.#core.handleClose("a network error"));
  }

  #closeSocket() {
    const socket = this.#socket;
    this.#socket = undefined;
    if (socket?.terminate) {
      socket.terminate();
    } else {
      socket?.close();
    }
  }
}

/**
 * Encodes `body` at once, so that a later change of it has no effect, and decodes the reply.
 *
 * @param {unknown} body
 * @param {BodyFormat | undefined} format
 * @param {(bytes: Uint8Array, onOutcome: (outcome: Outcome<Uint8Array | undefined>) => void) => void} send
 * @returns {Promise<Outcome<any>>}
 */
function sendBody(body, format, send) {
  /** @type {Uint8Array} */
  let bytes = NO_BYTES;
  try {
    if (body !== undefined) {
      bytes =
        body instanceof Uint8Array ? new Uint8Array(body) : ENCODER.encode(stringifyJson(body));
    }
  } catch (error) {
    if (error instanceof RangeError) {
      return Promise.resolve(createRefusal("malformed", error.message));
    }
    throw error;
  }
  return new Promise((resolve) =>
    send(bytes, (outcome) =>
      resolve(
        outcome.outcome === "ok"
          ? (decodeValue(outcome, format) ??
              createUnknown('the reply is not JSON; set format to "bytes"'))
          : outcome,
      ),
    ),
  );
}

/**
 * Returns a copy of `message` with its value decoded, or undefined if that is not JSON. The copy
 * lets `JSON.stringify`, which throws on a bigint, write the fencing token as a decimal string.
 *
 * @template {{ value: Uint8Array | undefined, fencingToken?: bigint }} M
 * @param {M} message
 * @param {BodyFormat | undefined} format
 * @returns {Omit<M, "value"> & { value: any } | undefined}
 */
function decodeValue(message, format) {
  const bytes = message.value;
  let value;
  try {
    if (format === "bytes") {
      value = bytes?.slice();
    } else if (bytes !== undefined && bytes.length > 0) {
      value = parseJson(DECODER.decode(bytes));
    }
  } catch {
    return undefined;
  }
  const decoded = { ...message, value };
  return Object.defineProperty(decoded, "toJSON", {
    value: () => ({ ...decoded, fencingToken: decoded.fencingToken?.toString() }),
  });
}
