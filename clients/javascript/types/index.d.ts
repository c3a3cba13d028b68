export { Decimal } from "./json.js";
import type { BodyFormat } from "./types.js";
export type Outcome<T> = import("./types.js").Outcome<T>;
export type Update<T> = import("./types.js").Update<T>;
export type WatchListener<T> = import("./types.js").WatchListener<T>;
export type TopicListener<T> = import("./types.js").TopicListener<T>;
export type SubscribeOptions = import("./types.js").SubscribeOptions;
export type Refused = import("./types.js").Refused;
export type ClientOptions = import("./types.js").ClientOptions;
export type InputOptions = import("./types.js").InputOptions;
/**
 * Calls and watches actors, which are named `kind/name`. It connects to one gateway at a time,
 * moves to the next when that one fails, and continues its watches, subscriptions and inputs there.
 *
 * A body is sent as JSON, unless it is a `Uint8Array`.
 */
export declare class KinetraClient {
    #private;
    /** @param {ClientOptions} options */
    constructor(options: ClientOptions);
    get isConnected(): boolean;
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
    call<T = unknown>(actor: string, method: string, body?: unknown, options?: {
        format?: BodyFormat;
        traceparent?: string;
    }): Promise<Outcome<T>>;
    /**
     * Sends a one-way message, at most once. Returns false, and sends nothing, while the client is
     * disconnected.
     *
     * @param {string} actor
     * @param {string} method
     * @param {unknown} [body]
     */
    tell(actor: string, method: string, body?: unknown): boolean;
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
    sendInput<T = unknown>(actor: string, method: string, body?: unknown, { lifetimeMillis, expectsReply, format }?: InputOptions): Promise<Outcome<T | undefined>>;
    /**
     * Starts an actor; the reason `already_exists` refuses all callers but one.
     *
     * @param {string} actor
     * @returns {Promise<Outcome<unknown>>}
     */
    create(actor: string): Promise<Outcome<unknown>>;
    /**
     * Finds the fencing token of an actor's current activation, without starting one.
     *
     * @param {string} actor
     * @returns {Promise<Outcome<unknown>>}
     */
    lookup(actor: string): Promise<Outcome<unknown>>;
    /**
     * Moves to the gateway on the actor's node or machine, if that is another one. Pending requests
     * end first, and watches and inputs continue there. Returns whether a move has begun.
     *
     * @param {string} actor
     */
    moveNear(actor: string): Promise<boolean>;
    /**
     * Receives the states that an actor and its successors publish, until `cancel` is called.
     *
     * @template [T=unknown]
     * @param {string} actor
     * @param {WatchListener<T>} listener
     * @param {{ format?: BodyFormat }} [options]
     * @returns {{ cancel(): void }}
     */
    watch<T = unknown>(actor: string, listener: WatchListener<T>, options?: {
        format?: BodyFormat;
    }): {
        cancel(): void;
    };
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
    subscribe<T = unknown>(topic: string, listener: TopicListener<T>, { cursor, fromOldest, format }?: SubscribeOptions): {
        cancel(): void;
    };
    /**
     * Ends the connection, every watch and subscription, and every pending call and input. The
     * refusals of the last tells still reach `onRefused`.
     */
    close(): void;
}
