import { Connection } from "./connection.js";
import { addJsonForm, Fence, UpdateFilter } from "./fence.js";
import { GatewayList } from "./gateways.js";
import { parseJson, stringifyJson } from "./json.js";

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
/** @typedef {import("./types.js").Refused} Refused */
/** @typedef {import("./types.js").ClientOptions} ClientOptions */

const MIN_RECONNECT_DELAY_MILLIS = 20;
const MAX_RECONNECT_DELAY_MILLIS = 2_000;
const WATCH_RETRY_DELAY_MILLIS = 500;
const MAX_WAITING_REQUEST_COUNT = 256;
const TRANSIENT_REASONS = ["unavailable", "overloaded", "rate_limited"];

/**
 * Calls and watches actors, which are named `kind/name`. It connects to one gateway at a time,
 * moves to the next when that one fails, and renews its watches there. Once it has heard from an
 * activation, it accepts nothing from an earlier activation of that name.
 */
export class KinetraClient {
  #options;
  #gateways;
  #failureCount = 0;
  #isClosed = false;
  #fence = new Fence();
  /** @type {Connection | undefined} */
  #connection;
  /** @type {number | undefined} That of the last hello's result. */
  #ticket;
  /** @type {Connection | undefined} The same connection, once the gateway has accepted its hello. */
  #readyConnection;
  /**
   * The connections that only complete ended activations' last updates, each with its watches.
   *
   * @type {Map<Connection, Set<UpdateFilter<unknown>>>}
   */
  #closingConnections = new Map();
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #reconnectTimer;
  /** @type {Set<() => void>} */
  #waitingRequests = new Set();
  /** @type {Map<string, UpdateFilter<unknown>>} */
  #filtersByActor = new Map();

  /** @param {ClientOptions} options */
  constructor(options) {
    this.#options = {
      ...options,
      WebSocket: options.WebSocket ?? globalThis.WebSocket,
      discoversGateways: options.discoversGateways ?? true,
      requestTimeoutMillis: options.requestTimeoutMillis ?? 5_000,
      silenceTimeoutMillis: options.silenceTimeoutMillis ?? 3_000,
    };
    this.#gateways = new GatewayList(options.urls);
    if (this.#options.WebSocket === undefined) {
      throw new TypeError("this runtime has no WebSocket; set options.WebSocket to the ws package");
    }
    void this.#connect();
  }

  get isConnected() {
    return this.#readyConnection !== undefined;
  }

  /**
   * Calls a method of an actor. While the client is disconnected, the call waits for a connection.
   *
   * @template [T=unknown]
   * @param {string} actor
   * @param {string} method
   * @param {unknown} [body]
   * @returns {Promise<Outcome<T>>}
   */
  call(actor, method, body) {
    return /** @type {Promise<Outcome<T>>} */ (this.#request({ op: "call", actor, method, body }));
  }

  /**
   * Sends a one-way message. Returns false, and sends nothing, while the client is disconnected.
   *
   * @param {string} actor
   * @param {string} method
   * @param {unknown} [body]
   */
  tell(actor, method, body) {
    this.#readyConnection?.sendTell({ op: "tell", actor, method, body });
    return this.isConnected;
  }

  /**
   * Starts an actor; the reason `already_exists` refuses all callers but one.
   *
   * @param {string} actor
   */
  create(actor) {
    return this.#request({ op: "create", actor });
  }

  /**
   * Finds the fencing token of an actor's current activation, without starting one.
   *
   * @param {string} actor
   */
  lookup(actor) {
    return this.#request({ op: "lookup", actor });
  }

  /**
   * Moves to the gateway on the actor's node or machine, if that is another one. Pending requests
   * end first, and watches continue there. Returns whether a move has begun.
   *
   * @param {string} actor
   */
  async moveNear(actor) {
    const owner = /** @type {Outcome<{ gateway?: string }>} */ (await this.lookup(actor));
    const url = owner.outcome === "ok" ? owner.value.gateway : undefined;
    const connection = this.#readyConnection;
    if (url === undefined || connection === undefined || !this.#gateways.tryPrefer(url)) {
      return false;
    }
    this.#leaveConnection();
    // Its result shows that the gateway has read all earlier one-way messages.
    connection.sendRequest({ op: "ping" }, this.#options.requestTimeoutMillis, () => {});
    connection.closeWhenIdle();
    return true;
  }

  /**
   * Receives the states that an actor and its successors publish, until `cancel` is called.
   *
   * @template [T=unknown]
   * @param {string} actor
   * @param {WatchListener<T>} listener
   * @returns {{ cancel(): void }}
   */
  watch(actor, listener) {
    if (this.#filtersByActor.has(actor)) {
      throw new Error(`actor=${actor} is already watched by this client`);
    }
    const filter = new UpdateFilter(/** @type {WatchListener<unknown>} */ (listener));
    this.#filtersByActor.set(actor, filter);
    this.#sendWatch(actor, filter);
    return {
      cancel: () => {
        if (this.#filtersByActor.get(actor) === filter) {
          this.#filtersByActor.delete(actor);
          const isRequired = () => !this.#filtersByActor.has(actor);
          this.#sendUntilAccepted({ op: "unwatch", actor }, isRequired, { wasAccepted: false });
        }
      },
    };
  }

  /** Ends the connection, every watch and every pending request. */
  close() {
    this.#isClosed = true;
    this.#filtersByActor.clear();
    clearTimeout(this.#reconnectTimer);
    this.#connection?.closeGracefully("the client was closed");
    this.#closingConnections.forEach((_, connection) => connection.close("the client was closed"));
    this.#releaseWaitingRequests();
  }

  /**
   * @param {{ op: string, actor: string, method?: string, body?: unknown }} message
   * @returns {Promise<Outcome<unknown>>}
   */
  #request(message) {
    const timeoutMillis = this.#options.requestTimeoutMillis;
    // A copy, so that a waiting request sends the body as it was at the time of the call.
    const request = this.isConnected ? message : parseJson(stringifyJson(message));
    return new Promise((resolve) => {
      const send = () => {
        if (this.#readyConnection === undefined) {
          resolve({
            outcome: "refused",
            reason: "unavailable",
            message: "no gateway is connected",
          });
        } else {
          const { version } = this.#fence;
          this.#readyConnection.sendRequest(request, timeoutMillis, (outcome) =>
            resolve(this.#applyFence(message.actor, outcome, version)),
          );
        }
      };
      if (
        this.isConnected ||
        this.#isClosed ||
        this.#waitingRequests.size >= MAX_WAITING_REQUEST_COUNT
      ) {
        send();
      } else {
        this.#waitForConnection(send, timeoutMillis);
      }
    });
  }

  /**
   * @param {() => void} send
   * @param {number} timeoutMillis
   */
  #waitForConnection(send, timeoutMillis) {
    const release = () => {
      clearTimeout(timer);
      this.#waitingRequests.delete(release);
      send();
    };
    const timer = setTimeout(release, timeoutMillis);
    this.#waitingRequests.add(release);
  }

  #releaseWaitingRequests() {
    [...this.#waitingRequests].forEach((release) => release());
  }

  /**
   * @param {string} actor
   * @param {Outcome<unknown>} outcome
   * @param {number} requestVersion
   * @returns {Outcome<unknown>}
   */
  #applyFence(actor, outcome, requestVersion) {
    if (outcome.outcome !== "ok") {
      return outcome;
    }
    const isLower = this.#fence.isBelowCurrent(actor, outcome.fencingToken);
    if (!this.#fence.tryAccept(actor, outcome.fencingToken, requestVersion)) {
      return {
        outcome: "unknown",
        message: "the reply came from an activation that has been replaced",
      };
    }
    const filter = this.#filtersByActor.get(actor);
    if (isLower && filter !== undefined) {
      filter.resetOrder();
      if (filter.fencedUpdate?.fencingToken === outcome.fencingToken) {
        this.#handleUpdate(actor, filter.fencedUpdate);
      }
    }
    return outcome;
  }

  /**
   * @param {string} actor
   * @param {UpdateFilter<unknown>} filter
   */
  #sendWatch(actor, filter) {
    const isRequired = () => this.#filtersByActor.get(actor) === filter;
    this.#sendUntilAccepted({ op: "watch", actor }, isRequired, filter, (refusal) =>
      this.#endWatch(actor, refusal),
    );
  }

  /**
   * @param {string} actor
   * @param {Refused} refusal
   */
  #endWatch(actor, refusal) {
    const filter = this.#filtersByActor.get(actor);
    if (filter !== undefined) {
      this.#filtersByActor.delete(actor);
      (filter.listener.onRefused ?? this.#options.onRefused)?.(refusal);
    }
  }

  /**
   * Repeats an idempotent request after transient failures, for as long as this connection lasts.
   * For a renewal, a failure of the authorization hook is transient too, as it is for a running watch.
   *
   * @param {object} message
   * @param {() => boolean} isRequired
   * @param {{ wasAccepted: boolean }} progress Whether any gateway has accepted the request.
   * @param {(refusal: Refused) => void} [onRefused]
   */
  #sendUntilAccepted(message, isRequired, progress, onRefused) {
    const connection = this.#readyConnection;
    connection?.sendRequest(message, this.#options.requestTimeoutMillis, (outcome) => {
      progress.wasAccepted ||= outcome.outcome === "ok";
      if (outcome.outcome === "ok" || !isRequired()) {
        return;
      }
      if (
        outcome.outcome === "refused" &&
        !TRANSIENT_REASONS.includes(outcome.reason) &&
        !(progress.wasAccepted && outcome.reason === "internal_error")
      ) {
        onRefused?.(outcome);
        return;
      }
      setTimeout(() => {
        if (connection === this.#readyConnection && isRequired()) {
          this.#sendUntilAccepted(message, isRequired, progress, onRefused);
        }
      }, WATCH_RETRY_DELAY_MILLIS);
    });
  }

  /**
   * The timeout grows with each failure, so that a slow token service succeeds at last.
   *
   * @param {() => string | Promise<string>} getToken
   * @returns {Promise<string>}
   */
  #fetchToken(getToken) {
    const timeoutMillis = this.#options.requestTimeoutMillis * (1 + this.#failureCount);
    const token = Promise.resolve(getToken());
    return new Promise((resolve, reject) => {
      const timer = setTimeout(
        () => reject(new Error(`no token within ${timeoutMillis} ms`)),
        timeoutMillis,
      );
      void token.then(resolve, reject).finally(() => clearTimeout(timer));
    });
  }

  async #connect() {
    const { token, player, silenceTimeoutMillis, WebSocket } = this.#options;
    try {
      const hello = {
        op: "hello",
        player,
        accept_parts: true,
        count_tells: true,
        ticket: this.#ticket,
        watch_gateways: this.#options.discoversGateways,
        token: typeof token === "function" ? await this.#fetchToken(token) : token,
      };
      if (this.#isClosed) {
        return;
      }
      const socket = new WebSocket(this.#gateways.currentUrl);
      const connection = new Connection(socket, silenceTimeoutMillis, {
        onOpen: () =>
          connection.sendRequest(hello, silenceTimeoutMillis, (outcome) =>
            this.#handleHelloResult(connection, outcome),
          ),
        onWatchMessage: (message) => {
          if (this.#admitWatchMessage(connection, message)) {
            this.#handleWatchMessage(message);
          }
        },
        onGateways: (otherUrls) => this.#gateways.addNamedUrls(otherUrls),
        onRefused: (refusal) => this.#options.onRefused?.(refusal),
        onClose: (doUpdatesFollow) => {
          if (doUpdatesFollow) {
            const filters = this.isConnected ? [...this.#filtersByActor.values()] : [];
            this.#closingConnections.set(connection, new Set(filters));
          }
          this.#handleClose();
        },
        onSocketClose: () => {
          const filters = this.#closingConnections.get(connection);
          this.#closingConnections.delete(connection);
          if (filters !== undefined) {
            this.#detachFilters((filter) => filters.has(filter));
          }
        },
      });
      this.#connection = connection;
    } catch (error) {
      this.#handleClose();
      const message = `cannot connect: ${error}`;
      this.#options.onRefused?.({ outcome: "refused", reason: "unavailable", message });
    }
  }

  /**
   * @param {Connection} connection
   * @param {Outcome<unknown>} outcome
   */
  #handleHelloResult(connection, outcome) {
    if (outcome.outcome === "ok") {
      const hello = /** @type {import("./types.js").Hello | undefined} */ (outcome.value);
      const otherUrls = this.#options.discoversGateways ? hello?.other_gateways : [];
      this.#gateways.handleHello(hello?.gateway);
      this.#ticket = hello?.ticket;
      this.#gateways.addNamedUrls(otherUrls ?? []);
      connection.handleClock(0);
      this.#readyConnection = connection;
      this.#failureCount = 0;
      this.#filtersByActor.forEach((filter, actor) => this.#sendWatch(actor, filter));
      this.#releaseWaitingRequests();
      this.#options.onConnectionChange?.(true);
    } else {
      connection.close("the hello failed");
      if (outcome.outcome === "refused") {
        this.#options.onRefused?.(outcome);
      }
    }
  }

  /**
   * Returns whether `message` applies. A watch stays with a closing connection until that closes or
   * the current one has an update for it.
   *
   * @param {Connection} connection
   * @param {import("./types.js").WatchMessage} message
   */
  #admitWatchMessage(connection, message) {
    const filter = this.#filtersByActor.get(message.actor);
    if (connection !== this.#readyConnection) {
      return filter !== undefined && this.#closingConnections.get(connection)?.has(filter) === true;
    }
    if (filter === undefined || !this.#isAwaitingLastUpdate(filter)) {
      return true;
    }
    if (message.op === "update") {
      this.#closingConnections.forEach((filters) => filters.delete(filter));
      filter.detach();
    }
    return message.op !== "detached";
  }

  /** @param {import("./types.js").WatchMessage} message */
  #handleWatchMessage(message) {
    const filter = this.#filtersByActor.get(message.actor);
    if (message.op === "detached") {
      if (filter !== undefined) {
        filter.fencedUpdate = undefined;
        filter.detach();
      }
      return;
    }
    if (message.op === "ended") {
      const { outcome, reason } = message;
      this.#endWatch(message.actor, { outcome, reason, message: message.message });
      return;
    }
    const fencingToken = BigInt(message.fencing_token);
    const { actor, value, sequence } = message;
    this.#handleUpdate(actor, addJsonForm({ value, fencingToken, sequence }));
  }

  /**
   * @param {string} actor
   * @param {Update<unknown>} update
   */
  #handleUpdate(actor, update) {
    const isAccepted = this.#fence.tryAccept(actor, update.fencingToken);
    const filter = this.#filtersByActor.get(actor);
    if (filter !== undefined) {
      filter.fencedUpdate = isAccepted ? undefined : update;
      if (isAccepted) {
        filter.offerUpdate(update);
      } else if (!filter.isLookupPending) {
        void this.#verifyFencedUpdate(actor, filter);
      }
    }
  }

  /**
   * Looks up the owner, whose token releases the fenced update if that came from the owner.
   *
   * @param {string} actor
   * @param {UpdateFilter<unknown>} filter
   */
  async #verifyFencedUpdate(actor, filter) {
    filter.isLookupPending = true;
    while (filter.fencedUpdate !== undefined && this.#filtersByActor.get(actor) === filter) {
      const update = filter.fencedUpdate;
      if ((await this.lookup(actor)).outcome === "ok" && filter.fencedUpdate === update) {
        filter.fencedUpdate = undefined;
      }
      await new Promise((resolve) => setTimeout(resolve, WATCH_RETRY_DELAY_MILLIS));
    }
    filter.isLookupPending = false;
  }

  #handleClose() {
    this.#connection = undefined;
    if (!this.#isClosed) {
      // The delay doubles once every gateway has been tried; jitter spreads a reconnecting crowd.
      const roundCount = Math.floor(this.#failureCount++ / this.#gateways.length);
      const delayMillis = Math.min(
        MAX_RECONNECT_DELAY_MILLIS,
        MIN_RECONNECT_DELAY_MILLIS * 2 ** roundCount,
      );
      this.#gateways.selectNext();
      this.#reconnectTimer = setTimeout(
        () => this.#connect(),
        delayMillis * (0.5 + Math.random() / 2),
      );
    }
    this.#leaveConnection();
  }

  #leaveConnection() {
    if (this.isConnected) {
      this.#readyConnection = undefined;
      this.#detachFilters(() => true);
      this.#options.onConnectionChange?.(false);
    }
  }

  /**
   * Detaches the selected watches, except those whose last update may still arrive.
   *
   * @param {(filter: UpdateFilter<unknown>) => boolean} isSelected
   */
  #detachFilters(isSelected) {
    for (const filter of this.#filtersByActor.values()) {
      if (isSelected(filter) && !this.#isAwaitingLastUpdate(filter)) {
        filter.detach();
      }
    }
  }

  /** @param {UpdateFilter<unknown>} filter */
  #isAwaitingLastUpdate(filter) {
    return [...this.#closingConnections.values()].some((filters) => filters.has(filter));
  }
}
