import type { Outcome, Refused, Socket, WatchMessage } from "./types.js";
export type ConnectionListener = {
    onOpen: () => void;
    onWatchMessage: (message: WatchMessage) => void;
    onGateways: (otherUrls: string[]) => void;
    /**
     * A refusal that belongs to no pending request.
     */
    onRefused: (refusal: Refused) => void;
    /**
     * Runs once, after the outcomes of all
     * requests. If `doUpdatesFollow`, watch messages continue until `onSocketClose`.
     */
    onClose: (doUpdatesFollow: boolean) => void;
    onSocketClose: () => void;
};
/**
 * One WebSocket: it matches results to requests, and closes itself when the gateway is silent.
 */
export declare class Connection {
    #private;
    /** The limit on the bytes of a message, beyond which the gateway would close the connection. */
    maxRequestSize: number;
    /**
     * @param {Socket} socket
     * @param {number} silenceTimeoutMillis
     * @param {ConnectionListener} listener
     */
    constructor(socket: Socket, silenceTimeoutMillis: number, listener: ConnectionListener);
    /**
     * Sends a message that has no result unless it is refused.
     *
     * @param {object} message
     */
    sendTell(message: object): void;
    /**
     * Sends a request. `callback` runs once, in the order of the gateway's messages.
     *
     * @param {object} message
     * @param {number} timeoutMillis
     * @param {(outcome: Outcome<unknown>) => void} callback
     */
    sendRequest(message: object, timeoutMillis: number, callback: (outcome: Outcome<unknown>) => void): void;
    /** Closes once every pending request has its result. */
    closeWhenIdle(): void;
    /**
     * Closes after the gateway has read the one-way messages, which a reset would discard.
     *
     * @param {string} cause
     */
    closeGracefully(cause: string): void;
    /**
     * @param {string} cause
     * @param {boolean} [areRequestsRefused] Whether the pending requests were certainly not handled.
     */
    close(cause: string, areRequestsRefused?: boolean): void;
}
/**
 * Converts the error of a number that JSON lacks, and throws any other.
 *
 * @param {unknown} error
 * @returns {Refused}
 */
export declare function toRefusal(error: unknown): Refused;
