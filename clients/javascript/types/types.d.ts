/**
 * The request was handled. `fencingToken` is that of the activation, or 0 if none took part.
 *
 * @template T
 * @typedef {{ outcome: "ok", value: T, fencingToken: bigint }} Ok
 */
export type Ok<T> = {
    outcome: "ok";
    value: T;
    fencingToken: bigint;
};
export type RefusalReason = "unavailable" | "not_found" | "already_exists" | "overloaded" | "too_large" | "unknown_kind" | "malformed" | "start_failed" | "unauthenticated" | "forbidden" | "unknown_method" | "rate_limited" | "internal_error" | "quarantined";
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
export type Socket = {
    send: (data: string) => void;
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
     * connection, so it can supply a new token after the previous one has expired.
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
     * How long a gateway may leave a hello or a ping
     * unanswered before the client tries the next one. Default 3,000.
     */
    silenceTimeoutMillis?: number;
    onConnectionChange?: (isConnected: boolean) => void;
    /**
     * Refusals of a hello or a one-way message.
     */
    onRefused?: (refusal: Refused) => void;
};
export type ResultMessage = {
    op: "result";
    id?: number;
} & ({
    outcome: "ok";
    value?: unknown;
    fencing_token?: string;
} | Refused | Unknown);
export type WatchMessage = {
    op: "update";
    actor: string;
    fencing_token: string;
    sequence: number;
    value: unknown;
} | {
    op: "detached";
    actor: string;
} | ({
    op: "ended";
    actor: string;
} & Refused);
export type GatewaysMessage = {
    op: "gateways";
    other_gateways: string[];
};
export type ClosingMessage = {
    op: "closing";
    tell_count: number;
    updates_follow?: boolean;
};
export type Hello = {
    caller: string;
    gateway?: string;
    other_gateways?: string[];
    max_request_size?: number;
};
/**
 * @typedef {"unavailable" | "not_found" | "already_exists" | "overloaded" | "too_large"
 *   | "unknown_kind" | "malformed" | "start_failed" | "unauthenticated" | "forbidden"
 *   | "unknown_method" | "rate_limited" | "internal_error" | "quarantined"} RefusalReason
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
 * The part of the WebSocket standard that the client uses.
 *
 * @typedef {object} Socket
 * @property {(data: string) => void} send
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
 *   connection, so it can supply a new token after the previous one has expired.
 * @property {string} [player] The player id, for a gateway on loopback that requires no tokens.
 * @property {new (url: string) => Socket} [WebSocket] Needed before Node.js 22: pass `ws`.
 * @property {number} [requestTimeoutMillis] Default 5,000.
 * @property {number} [silenceTimeoutMillis] How long a gateway may leave a hello or a ping
 *   unanswered before the client tries the next one. Default 3,000.
 * @property {(isConnected: boolean) => void} [onConnectionChange]
 * @property {(refusal: Refused) => void} [onRefused] Refusals of a hello or a one-way message.
 */
/**
 * @typedef {{ op: "result", id?: number }
 *   & ({ outcome: "ok", value?: unknown, fencing_token?: string } | Refused | Unknown)
 * } ResultMessage
 * @typedef {{ op: "update", actor: string, fencing_token: string, sequence: number, value: unknown }
 *   | { op: "detached", actor: string } | { op: "ended", actor: string } & Refused} WatchMessage
 * @typedef {{ op: "gateways", other_gateways: string[] }} GatewaysMessage
 * @typedef {{ op: "closing", tell_count: number, updates_follow?: boolean }} ClosingMessage
 * @typedef {{ caller: string, gateway?: string, other_gateways?: string[],
 *   max_request_size?: number }} Hello
 */
export {};
