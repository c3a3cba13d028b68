import type { Start } from "./event-channel.js";
import type { Input } from "./input-channel.js";
import type { Request } from "./requests.js";
import type { Refused, TopicListener, WatchListener } from "./types.js";
export type Environment = {
    /**
     * A monotonic clock, in whole milliseconds from 0.
     */
    getMillis: () => number;
    /**
     * The part of `getMillis` that was inferred from the
     * wall clock. The times in frames omit it, so that a false step can only expire inputs early.
     */
    getSuspendedMillis: () => number;
    /**
     * From 0 to below 1.
     */
    getRandom: () => number;
    /**
     * Leads to `handleToken`, or to `handleTokenFailure`.
     */
    requestToken: (requestId: number) => void;
    /**
     * Leads to `handleOpen`, `handleMessage` and `handleClose`.
     */
    openSocket: (url: string) => void;
    sendMessage: (message: Uint8Array) => void;
    /**
     * Passes on no further event of the socket.
     */
    closeSocket: () => void;
    onConnectionChange: (isConnected: boolean) => void;
    onRefused: (refusal: Refused) => void;
};
export type CoreOptions = {
    urls: string[];
    player: string;
    discoversGateways: boolean;
    requestTimeoutMillis: number;
    silenceTimeoutMillis: number | undefined;
};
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
export declare class ClientCore {
    #private;
    /**
     * @param {CoreOptions} options
     * @param {Environment} environment
     */
    constructor(options: CoreOptions, environment: Environment);
    get isConnected(): boolean;
    /** The latest time for the next `poll`. */
    get nextPollMillis(): number;
    /** @param {Request} request */
    sendRequest(request: Request): void;
    /**
     * @param {string} actor
     * @param {Input} input
     */
    sendInput(actor: string, input: Input): void;
    /**
     * Returns the function that cancels the watch.
     *
     * @param {string} actor
     * @param {Required<WatchListener<Uint8Array>>} listener
     */
    addWatch(actor: string, listener: Required<WatchListener<Uint8Array>>): () => void;
    /**
     * Returns the function that cancels the subscription.
     *
     * @param {string} actor
     * @param {Required<TopicListener<Uint8Array>>} listener
     * @param {Start} start
     */
    addSubscription(actor: string, listener: Required<TopicListener<Uint8Array>>, start: Start): () => void;
    /**
     * Returns whether a move to the gateway at `url` has begun.
     *
     * @param {string} url
     */
    moveTo(url: string): boolean;
    /** @param {Refused} [refusal] The outcome of the watches, and of what was never sent. */
    stop(refusal?: Refused): void;
    /** Applies the timeouts. */
    poll(): void;
    /**
     * @param {number} requestId
     * @param {string} token Empty for a gateway without tokens.
     */
    handleToken(requestId: number, token: string): void;
    /**
     * @param {number} requestId
     * @param {string} cause
     */
    handleTokenFailure(requestId: number, cause: string): void;
    handleOpen(): void;
    /** @param {Uint8Array} message */
    handleMessage(message: Uint8Array): void;
    /** @param {string} cause */
    handleClose(cause: string): void;
}
