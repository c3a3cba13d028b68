/**
 * The request was handled. `fencingToken` is that of the activation, or 0 if none took part
 * or the message was a numbered input.
 *
 * @template T
 * @typedef {{ outcome: "ok", value: T, fencingToken: bigint }} Ok
 */
export type Ok<T> = {
    outcome: "ok";
    value: T;
    fencingToken: bigint;
};
export type RefusalReason = "unavailable" | "not_found" | "already_exists" | "overloaded" | "too_large" | "unknown_kind" | "malformed" | "start_failed" | "unauthenticated" | "forbidden" | "unknown_method" | "rate_limited" | "internal_error" | "quarantined" | "expired" | "state_lost" | "superseded" | "other";
export type Refused = {
    outcome: "refused";
    reason: RefusalReason;
    message: string;
};
export type Unknown = {
    outcome: "unknown";
    message: string;
};
export type Outcome<T> = Ok<T> | Refused | Unknown;
export type Update<T> = {
    value: T;
    fencingToken: bigint;
    sequence: number;
};
export type WatchListener<T> = {
    onUpdate: (update: Update<T>) => void;
    /**
     * The actor or the connection is gone for now. The watch
     * continues, and the next `onUpdate` ends this state; it may repeat the latest update.
     */
    onDetached?: () => void;
    /**
     * The watch has ended for good.
     */
    onRefused?: (refusal: Refused) => void;
};
export type TopicListener<T> = {
    /**
     * Each event, once and in order.
     */
    onEvent: (event: {
        value: T;
        cursor: string;
    }) => void;
    /**
     * The subscription
     * has begun or resumed. With `isGap`, events before `cursor` were missed.
     */
    onPosition?: (position: {
        isGap: boolean;
        cursor: string;
    }) => void;
    /**
     * The subscription has ended for good.
     */
    onRefused?: (refusal: Refused) => void;
};
export type SubscribeOptions = {
    /**
     * The cursor after which to continue.
     */
    cursor?: string;
    /**
     * Without a cursor, whether to begin with the oldest retained
     * event instead of the next one.
     */
    fromOldest?: boolean;
    format?: BodyFormat;
};
export type Socket = {
    send: (data: Uint8Array) => void;
    close: () => void;
    binaryType?: string;
    /**
     * Closes without a handshake; the `ws` package has it.
     */
    terminate?: () => void;
    addEventListener: (type: "open" | "message" | "close" | "error", listener: (event: {
        type: string;
        data?: unknown;
        code?: number;
    }) => void) => void;
};
export type ClientOptions = {
    /**
     * The gateways, such as `https://game.example`; one is used at a time.
     */
    urls: string[];
    /**
     * Whether the client also fails over to the gateways that
     * a gateway names. Default true.
     */
    discoversGateways?: boolean;
    /**
     * A function is called for every
     * connection, and again before its token expires.
     */
    token?: string | (() => string | Promise<string>);
    /**
     * The player id, for a gateway on loopback that requires no tokens.
     */
    player?: string;
    /**
     * Needed before Node.js 22: pass `ws`.
     */
    WebSocket?: new (url: string) => Socket;
    /**
     * Default 5,000.
     */
    requestTimeoutMillis?: number;
    /**
     * How long a gateway may be silent before the client
     * tries the next one. Default 3,000 until it has answered. After that, three of its ping
     * intervals, which are 1 s by default, are both the default and the minimum.
     */
    silenceTimeoutMillis?: number;
    onConnectionChange?: (isConnected: boolean) => void;
    /**
     * Refusals of a connection or a one-way message.
     */
    onRefused?: (refusal: Refused) => void;
};
export type BodyFormat = "json" | "bytes";
export type InputOptions = {
    /**
     * After this time the input is refused as `expired` instead of
     * applied. By default it waits for as long as the client lives.
     */
    lifetimeMillis?: number;
    /**
     * Whether the outcome has the actor's reply. Its `value` is still
     * undefined if the actor sent none, or the input was repeated and the reply not retained.
     */
    expectsReply?: boolean;
    format?: BodyFormat;
};
export type Limits = {
    maxBodySize: number;
    maxChannelCount: number;
    windowCount: number;
    windowSize: number;
};
/**
 * @typedef {"unavailable" | "not_found" | "already_exists" | "overloaded" | "too_large"
 *   | "unknown_kind" | "malformed" | "start_failed" | "unauthenticated" | "forbidden"
 *   | "unknown_method" | "rate_limited" | "internal_error" | "quarantined" | "expired"
 *   | "state_lost" | "superseded" | "other"} RefusalReason
 */
/**
 * The request was certainly not handled, so it is safe to repeat.
 *
 * @typedef {{ outcome: "refused", reason: RefusalReason, message: string }} Refused
 */
/**
 * The request may or may not have been handled. The client never repeats it by itself.
 *
 * @typedef {{ outcome: "unknown", message: string }} Unknown
 */
/**
 * @template T
 * @typedef {Ok<T> | Refused | Unknown} Outcome
 */
/**
 * One published state. The pair of `fencingToken` and `sequence` increases from update to update.
 *
 * @template T
 * @typedef {{ value: T, fencingToken: bigint, sequence: number }} Update
 */
/**
 * @template T
 * @typedef {object} WatchListener
 * @property {(update: Update<T>) => void} onUpdate
 * @property {() => void} [onDetached] The actor or the connection is gone for now. The watch
 *   continues, and the next `onUpdate` ends this state; it may repeat the latest update.
 * @property {(refusal: Refused) => void} [onRefused] The watch has ended for good.
 */
/**
 * A `cursor` is text that may be stored. A subscription that names it continues after that point.
 *
 * @template T
 * @typedef {object} TopicListener
 * @property {(event: { value: T, cursor: string }) => void} onEvent Each event, once and in order.
 * @property {(position: { isGap: boolean, cursor: string }) => void} [onPosition] The subscription
 *   has begun or resumed. With `isGap`, events before `cursor` were missed.
 * @property {(refusal: Refused) => void} [onRefused] The subscription has ended for good.
 */
/**
 * @typedef {object} SubscribeOptions
 * @property {string} [cursor] The cursor after which to continue.
 * @property {boolean} [fromOldest] Without a cursor, whether to begin with the oldest retained
 *   event instead of the next one.
 * @property {BodyFormat} [format]
 */
/**
 * The part of the WebSocket standard that the client uses.
 *
 * @typedef {object} Socket
 * @property {(data: Uint8Array) => void} send
 * @property {() => void} close
 * @property {string} [binaryType]
 * @property {() => void} [terminate] Closes without a handshake; the `ws` package has it.
 * @property {(type: "open" | "message" | "close" | "error",
 *   listener: (event: { type: string, data?: unknown, code?: number }) => void) => void
 * } addEventListener
 */
/**
 * @typedef {object} ClientOptions
 * @property {string[]} urls The gateways, such as `https://game.example`; one is used at a time.
 * @property {boolean} [discoversGateways] Whether the client also fails over to the gateways that
 *   a gateway names. Default true.
 * @property {string | (() => string | Promise<string>)} [token] A function is called for every
 *   connection, and again before its token expires.
 * @property {string} [player] The player id, for a gateway on loopback that requires no tokens.
 * @property {new (url: string) => Socket} [WebSocket] Needed before Node.js 22: pass `ws`.
 * @property {number} [requestTimeoutMillis] Default 5,000.
 * @property {number} [silenceTimeoutMillis] How long a gateway may be silent before the client
 *   tries the next one. Default 3,000 until it has answered. After that, three of its ping
 *   intervals, which are 1 s by default, are both the default and the minimum.
 * @property {(isConnected: boolean) => void} [onConnectionChange]
 * @property {(refusal: Refused) => void} [onRefused] Refusals of a connection or a one-way message.
 */
/**
 * How a reply, an update or an event is decoded: as JSON, which is the default, or not at all, which gives a
 * `Uint8Array` and suits a route with `renderBytesWith`.
 *
 * @typedef {"json" | "bytes"} BodyFormat
 */
/**
 * @typedef {object} InputOptions
 * @property {number} [lifetimeMillis] After this time the input is refused as `expired` instead of
 *   applied. By default it waits for as long as the client lives.
 * @property {boolean} [expectsReply] Whether the outcome has the actor's reply. Its `value` is still
 *   undefined if the actor sent none, or the input was repeated and the reply not retained.
 * @property {BodyFormat} [format]
 */
/**
 * @typedef {{ maxBodySize: number, maxChannelCount: number, windowCount: number, windowSize: number }} Limits
 */
export {};
