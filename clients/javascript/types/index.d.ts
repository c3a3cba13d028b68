export { Decimal } from "./json.js";
export type Outcome<T> = import("./types.js").Outcome<T>;
export type Update<T> = import("./types.js").Update<T>;
export type WatchListener<T> = import("./types.js").WatchListener<T>;
export type Refused = import("./types.js").Refused;
export type ClientOptions = import("./types.js").ClientOptions;
/**
 * Calls and watches actors, which are named `kind/name`. It connects to one gateway at a time,
 * moves to the next when that one fails, and renews its watches there. Once it has heard from an
 * activation, it accepts nothing from an earlier activation of that name.
 */
export declare class KinetraClient {
    #private;
    /** @param {ClientOptions} options */
    constructor(options: ClientOptions);
    get isConnected(): boolean;
    /**
     * Calls a method of an actor. While the client is disconnected, the call waits for a connection.
     *
     * @template [T=unknown]
     * @param {string} actor
     * @param {string} method
     * @param {unknown} [body]
     * @returns {Promise<Outcome<T>>}
     */
    call<T = unknown>(actor: string, method: string, body?: unknown): Promise<Outcome<T>>;
    /**
     * Sends a one-way message. Returns false, and sends nothing, while the client is disconnected.
     *
     * @param {string} actor
     * @param {string} method
     * @param {unknown} [body]
     */
    tell(actor: string, method: string, body?: unknown): boolean;
    /**
     * Starts an actor; the reason `already_exists` refuses all callers but one.
     *
     * @param {string} actor
     */
    create(actor: string): Promise<Outcome<unknown>>;
    /**
     * Finds the fencing token of an actor's current activation, without starting one.
     *
     * @param {string} actor
     */
    lookup(actor: string): Promise<Outcome<unknown>>;
    /**
     * Moves to the gateway on the actor's node or machine, if that is another one. Pending requests
     * end first, and watches continue there. Returns whether a move has begun.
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
     * @returns {{ cancel(): void }}
     */
    watch<T = unknown>(actor: string, listener: WatchListener<T>): {
        cancel(): void;
    };
    /** Ends the connection, every watch and every pending request. */
    close(): void;
}
