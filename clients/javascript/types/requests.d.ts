import type { Outcome, Refused, Unknown } from "./types.js";
export type Request = {
    operation: number;
    actor: string;
    method: string;
    body: Uint8Array;
    traceparent?: string;
    onOutcome: (outcome: Outcome<Uint8Array | undefined>) => void;
};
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
export declare const OPERATIONS: {
    call: number;
    tell: number;
    create: number;
    lookup: number;
};
/** The messages that are sent at most once: those that wait for a connection, and those in flight. */
export declare class Requests {
    #private;
    /** @param {number} timeoutMillis Applies to the wait for a connection, and again to the result. */
    constructor(timeoutMillis: number);
    /**
     * @param {Request} request
     * @param {number} nowMillis
     */
    add(request: Request, nowMillis: number): void;
    /**
     * @param {(frame: Uint8Array) => void} send
     * @param {number} maxBodySize
     * @param {number} nowMillis
     */
    resume(send: (frame: Uint8Array) => void, maxBodySize: number, nowMillis: number): void;
    suspend(): void;
    /** @param {number} id */
    takePending(id: number): Request | undefined;
    /** @param {Refused | Unknown} outcome */
    endPending(outcome: Refused | Unknown): void;
    /**
     * Like `endPending`, but the tells continue to wait for a refusal.
     *
     * @param {Unknown} outcome
     */
    endPendingExceptTells(outcome: Unknown): void;
    /** @param {Refused} refusal */
    refuseWaiting(refusal: Refused): void;
    /** @param {number} nowMillis */
    poll(nowMillis: number): void;
}
