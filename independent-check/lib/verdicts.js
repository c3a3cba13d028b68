import { AVAILABLE_CHECKS } from "./available.js";
import { CORE_CHECKS } from "./cores.js";
import { DELIVERY_CHECKS, SAVE_CHECKS } from "./delivery/checks.js";
import { History } from "./history.js";
import { ISOLATION_CHECKS } from "./isolation.js";
import { MEMBERSHIP_CHECKS } from "./membership.js";
import { ACTOR_CHECKS } from "./actors.js";
import { OVERLOAD_CHECKS } from "./overload.js";
import { REPLAY_CHECKS } from "./replay.js";
import { BYSTANDER_CHECKS, ROUTER_CHECKS, STREAM_CHECKS } from "./streams/checks.js";
import { TOLERANCE_CHECKS } from "./tolerance.js";

/**
 * @import { Check } from "./history.js"
 * @import { RunRecord } from "./record.js"
 */

/** The checks that assume neither one owner per name nor rising tokens and generations. */
const POLICY_INDEPENDENT_NAMES = [
  "at-most-once",
  "refused-not-handled",
  "reply-matches",
  "sender-order",
  "deadline",
  "checkpoints-kept",
  "names-answer",
  "nodes-return",
  "crash-detected",
  "no-false-verdict",
  "members-agree",
];

/**
 * Returns the checks that the record's schedule exercises.
 *
 * @param {RunRecord} record
 */
function selectChecks({ faults, policy, hasStreams, coreCount, delivery, replay }) {
  const deliveryChecks = delivery && { ...DELIVERY_CHECKS, ...SAVE_CHECKS };
  const replayChecks = replay && REPLAY_CHECKS;
  const commonChecks = { ...ACTOR_CHECKS, ...MEMBERSHIP_CHECKS };
  if (policy === "available") {
    const entries = Object.entries(commonChecks).filter(([name]) =>
      POLICY_INDEPENDENT_NAMES.includes(name),
    );
    return {
      ...Object.fromEntries(entries),
      ...AVAILABLE_CHECKS,
      ...deliveryChecks,
      ...replayChecks,
    };
  }
  const kinds = new Set(faults.map(({ kind }) => kind));
  if (delivery && !kinds.has("kill")) {
    delete commonChecks["crash-detected"];
  }
  return {
    ...commonChecks,
    ...(kinds.has("garbage") && TOLERANCE_CHECKS),
    ...(faults.some(({ forwardedCount }) => forwardedCount !== undefined) && ROUTER_CHECKS),
    ...(kinds.has("harmful-actor") && ISOLATION_CHECKS),
    ...(kinds.has("overload") && { ...OVERLOAD_CHECKS, ...BYSTANDER_CHECKS }),
    ...(coreCount && CORE_CHECKS),
    ...(hasStreams && { ...STREAM_CHECKS, ...BYSTANDER_CHECKS }),
    ...deliveryChecks,
    ...replayChecks,
  };
}

/**
 * Returns a verdict per promise. A promise without observations is `untested`, which is a failure.
 *
 * @param {RunRecord} record
 * @param {Record<string, Check>} checks
 */
export function checkRecord(record, checks = selectChecks(record)) {
  return applyChecks(new History(record), checks);
}

/**
 * @template T
 * @param {T} history
 * @param {Record<string, (history: T) => Iterable<[boolean, ...unknown[]]>>} checks
 */
export function applyChecks(history, checks) {
  return Object.entries(checks).map(([name, check]) => {
    const observations = [...check(history)];
    const violations = observations.filter(([isHeld]) => !isHeld).map((entry) => entry.slice(1));
    const verdict =
      violations.length > 0 ? "VIOLATED" : observations.length > 0 ? "held" : "untested";
    return { name, verdict, observationCount: observations.length, violations };
  });
}
