import { Parts } from "./parts.js";
import type { GatewayFrame } from "./frames.js";
import type { Outcome, Refused } from "./types.js";
export type Input = {
    method: string;
    body: Uint8Array;
    expectsReply: boolean;
    expiryMillis: number | undefined;
    onOutcome: (outcome: Outcome<Uint8Array | undefined>) => void;
};
/** @import { GatewayFrame } from "./frames.js" */
/** @import { Outcome, Refused } from "./types.js" */
/**
 * @typedef {object} Input
 * @property {string} method
 * @property {Uint8Array} body
 * @property {boolean} expectsReply
 * @property {number | undefined} expiryMillis
 * @property {(outcome: Outcome<Uint8Array | undefined>) => void} onOutcome
 */
/**
 * The numbered inputs to one actor. An input gets its sequence when it is first sent, so one that
 * still waits can be refused without a gap.
 *
 * | State on this connection | Event                           | Next state |
 * | CLOSED                   | `flush` with inputs, no session | OPENING    |
 * | CLOSED                   | `flush` with inputs, a session  | OPEN       |
 * | OPENING                  | A `SESSION` frame               | OPEN       |
 * | Any                      | A `CLOSED` frame, `detach`      | CLOSED     |
 */
export declare class InputChannel {
    #private;
    channel: number;
    actor: string;
    parts: Parts;
    /** @type {"CLOSED" | "OPENING" | "OPEN"} */
    state: "CLOSED" | "OPENING" | "OPEN";
    /**
     * @param {number} channel
     * @param {string} actor
     */
    constructor(channel: number, actor: string);
    get isIdle(): boolean;
    get hasUnconfirmed(): boolean;
    /**
     * Returns a channel that takes over the waiting inputs.
     *
     * @param {number} channel
     */
    createSuccessor(channel: number): InputChannel;
    /** @param {Input} input */
    add(input: Input): void;
    /**
     * Sends what this connection has not had yet.
     *
     * @param {(frame: Uint8Array) => void} send
     * @param {number} maxBodySize
     * @param {number} suspendedMillis The time that the clock of `PONG` has omitted.
     * @param {boolean} isContended Whether another channel awaits a slot. New inputs then wait for
     *   the outcomes of the sent ones.
     */
    flush(send: (frame: Uint8Array) => void, maxBodySize: number, suspendedMillis: number, isContended: boolean): void;
    /** @param {number} nowMillis */
    refuseExpired(nowMillis: number): void;
    /** @param {GatewayFrame} frame */
    handleFrame(frame: GatewayFrame): void;
    detach(): void;
    /** @param {Refused} refusal The outcome of the inputs that were never sent. */
    endInputs(refusal: Refused): void;
}
