/** @import { Outcome, RefusalReason, Refused, Unknown } from "./types.js" */
import type { Outcome, RefusalReason, Refused, Unknown } from "./types.js";
export declare const SESSION_ENDED_STATUS = 3;
export declare const UNAVAILABLE_STATUS = 16;
/**
 * @param {RefusalReason} reason
 * @param {string} message
 * @returns {Refused}
 */
export declare function createRefusal(reason: RefusalReason, message: string): Refused;
/**
 * @param {string} message
 * @returns {Unknown}
 */
export declare function createUnknown(message: string): Unknown;
/**
 * @param {number} status
 * @param {string} message
 */
export declare function toRefusal(status: number, message: string): Refused;
/**
 * Converts the status and the body of a `RESULT` or an `OUTCOME`. Without a reply, `value` is undefined.
 *
 * @param {number} status
 * @param {Uint8Array} body
 * @param {bigint} fencingToken
 * @returns {Outcome<Uint8Array | undefined>}
 */
export declare function toOutcome(status: number, body: Uint8Array, fencingToken: bigint): Outcome<Uint8Array | undefined>;
/**
 * Refuses names for which a gateway would end the connection, or which UTF-8 would turn into others.
 *
 * @param {string[]} names
 */
export declare function checkNames(...names: string[]): Refused | undefined;
/**
 * @param {Uint8Array} body
 * @param {number} maxSize
 */
export declare function checkBodySize(body: Uint8Array, maxSize: number): Refused | undefined;
