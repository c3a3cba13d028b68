/** @import { Outcome, RefusalReason, Refused, Unknown } from "./types.js" */

const LAST_OK_STATUS = 1;
export const SESSION_ENDED_STATUS = 3;
export const UNAVAILABLE_STATUS = 16;

/** @type {RefusalReason[]} The reasons of the statuses from `UNAVAILABLE_STATUS` on. */
const REASONS = [
  "unavailable",
  "not_found",
  "already_exists",
  "overloaded",
  "too_large",
  "unknown_kind",
  "malformed",
  "start_failed",
  "unauthenticated",
  "forbidden",
  "unknown_method",
  "rate_limited",
  "internal_error",
  "quarantined",
  "expired",
  "state_lost",
  "superseded",
];

/** Keeps a frame's names within the 16 KiB by which a message may exceed its body. */
const MAX_NAME_LENGTH = 2_000;
const UNPAIRED_SURROGATE = /\p{Surrogate}/u;
const DECODER = new TextDecoder();

/**
 * @param {RefusalReason} reason
 * @param {string} message
 * @returns {Refused}
 */
export function createRefusal(reason, message) {
  return { outcome: "refused", reason, message };
}

/**
 * @param {string} message
 * @returns {Unknown}
 */
export function createUnknown(message) {
  return { outcome: "unknown", message };
}

/**
 * @param {number} status
 * @param {string} message
 */
export function toRefusal(status, message) {
  return createRefusal(REASONS[status - UNAVAILABLE_STATUS] ?? "other", message);
}

/**
 * Converts the status and the body of a `RESULT` or an `OUTCOME`. Without a reply, `value` is undefined.
 *
 * @param {number} status
 * @param {Uint8Array} body
 * @param {bigint} fencingToken
 * @returns {Outcome<Uint8Array | undefined>}
 */
export function toOutcome(status, body, fencingToken) {
  if (status <= LAST_OK_STATUS) {
    return { outcome: "ok", value: status === 0 ? body : undefined, fencingToken };
  }
  const message = DECODER.decode(body);
  return status < UNAVAILABLE_STATUS ? createUnknown(message) : toRefusal(status, message);
}

/**
 * Refuses names for which a gateway would end the connection, or which UTF-8 would turn into others.
 *
 * @param {string[]} names
 */
export function checkNames(...names) {
  if (names.some((name) => name.length > MAX_NAME_LENGTH)) {
    return createRefusal("malformed", `a name exceeds ${MAX_NAME_LENGTH} characters`);
  }
  return names.some((name) => UNPAIRED_SURROGATE.test(name))
    ? createRefusal("malformed", "a name has an unpaired surrogate")
    : undefined;
}

/**
 * @param {Uint8Array} body
 * @param {number} maxSize
 */
export function checkBodySize(body, maxSize) {
  return body.length > maxSize
    ? createRefusal("too_large", `the body has ${body.length} bytes, and the limit is ${maxSize}`)
    : undefined;
}
