/** @import { Run } from "./types.js" */

export const SECOND = 1e9;

/**
 * @param {number} nanos
 * @param {number} digitCount
 */
export function formatSeconds(nanos, digitCount = 3) {
  return (nanos / SECOND).toFixed(digitCount);
}

/**
 * @param {number} count
 * @param {string} noun
 */
export function formatCount(count, noun) {
  return `${count.toLocaleString("en-US")} ${noun}${count === 1 ? "" : "s"}`;
}

/**
 * Returns the clock time in ISO 8601 with milliseconds, or the empty string for a simulated run.
 * @param {Run} run
 * @param {number} nanos
 */
export function formatClockTime({ wallClock }, nanos) {
  return wallClock
    ? new Date(
        wallClock.originSeconds * 1000 + Math.floor((wallClock.originNanos + nanos) / 1e6),
      ).toISOString()
    : "";
}

/**
 * Returns the time of day in UTC, or the empty string for a simulated run.
 * @param {Run} run
 * @param {number} nanos
 */
export function formatTimeOfDay(run, nanos) {
  return formatClockTime(run, nanos).slice("0000-00-00T".length, -1);
}

/**
 * Returns a run time in seconds, and its time of day if the run has one.
 * @param {Run} run
 * @param {number} nanos
 */
export function formatTime(run, nanos) {
  return `${formatSeconds(nanos)} s${run.wallClock ? ` (${formatTimeOfDay(run, nanos)})` : ""}`;
}
