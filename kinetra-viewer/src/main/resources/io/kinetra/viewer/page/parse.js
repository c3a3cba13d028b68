/** Reads what a user types. Each function throws a RangeError that says what it expected. */

import { SECOND, formatClockTime, formatSeconds } from "./format.js";

/** @import { Run } from "./types.js" */

const DAY = 86_400 * SECOND;
/** @type {Record<string, number>} */
const UNITS = { ms: SECOND / 1000, s: SECOND, m: 60 * SECOND, h: 3600 * SECOND };
const CLOCK_TIME =
  /^(?:(\d{4}-\d\d-\d\d)[T ])?([01]?\d|2[0-3]):([0-5]\d)(?::([0-5]\d(?:\.(\d+))?))? ?(?:Z|UTC|([+-])([01]\d):?([0-5]\d))?$/i;

/**
 * Returns the run time for a duration such as `12.5` or `2 m`, or for a clock time, by default in UTC.
 * @param {Run} run
 * @param {string} text
 */
export function parseTime(run, text) {
  const [, number, unit = "s"] = /^(\d+\.?\d*|\.\d+) ?(ms|s|m|h)?$/i.exec(text) ?? [];
  const nanos = number ? Number(number) * UNITS[unit.toLowerCase()] : parseClockTime(run, text);
  if (!(nanos >= 0 && nanos <= run.endNanos + 1000)) {
    const clockRange = run.wallClock
      ? `, ${formatClockTime(run, 0)} to ${formatClockTime(run, run.endNanos)}`
      : "";
    throw new RangeError(
      `The time "${text}" is outside the run: 0 to ${formatSeconds(run.endNanos)} s${clockRange}.`,
    );
  }
  return Math.round(nanos);
}

/**
 * @param {Run} run
 * @param {string} text
 */
function parseClockTime({ wallClock }, text) {
  const match = CLOCK_TIME.exec(text);
  if (!match) {
    throw new RangeError(
      `"${text}" is no time such as 12.5, 2 m, 14:02:07 or 2027-01-08T14:02:07Z.`,
    );
  } else if (!wallClock) {
    throw new RangeError(`This trace has no clock time, so "${text}" must be a duration.`);
  }
  const [
    ,
    date,
    hours,
    minutes,
    seconds,
    decimals = "",
    sign,
    offsetHours = "0",
    offsetMinutes = "0",
  ] = match;
  if (date && !new Date(date).toJSON()?.startsWith(date)) {
    throw new RangeError(`There is no date ${date}.`);
  }
  const offsetSeconds =
    (sign === "-" ? -60 : 60) * (60 * Number(offsetHours) + Number(offsetMinutes));
  const daySeconds = date
    ? Date.parse(date) / 1000 - wallClock.originSeconds
    : -(wallClock.originSeconds % (DAY / SECOND));
  const nanos =
    (daySeconds +
      3600 * Number(hours) +
      60 * Number(minutes) +
      Number(seconds ?? 0) -
      offsetSeconds) *
      SECOND -
    wallClock.originNanos;
  // A time stands for all of its last digit, so 16:16 is the start of a run that began at 16:16:20.
  const precisionNanos = seconds ? SECOND / 10 ** decimals.length : 60 * SECOND;
  // Without a date, it is the first such time of day in the run.
  const startNanos = date ? nanos : nanos - DAY * (Math.ceil((nanos + precisionNanos) / DAY) - 1);
  return startNanos > -precisionNanos ? Math.max(0, startNanos) : startNanos;
}

/**
 * @param {Run} run
 * @param {string} text
 */
export function parseNode({ nodeCount }, text) {
  if (!/^\d+$/.test(text) || Number(text) >= nodeCount) {
    throw new RangeError(`There is no node "${text}": the nodes are 0 to ${nodeCount - 1}.`);
  }
  return Number(text);
}

/**
 * Returns the nodes in a list such as `3, 7-9`.
 * @param {Run} run
 * @param {string} text
 */
export function parseNodes(run, text) {
  const parts = text
    .replaceAll(/\s*-\s*/g, "-")
    .split(/[,\s]+/)
    .filter(Boolean);
  const nodes = parts.flatMap((part) => {
    const [, firstText = part, lastText = part] = /^(\d+)-(\d+)$/.exec(part) ?? [];
    const [first, last] = [parseNode(run, firstText), parseNode(run, lastText)];
    if (first > last) {
      throw new RangeError(`The range "${part}" must begin with its lower node.`);
    }
    return Array.from({ length: last - first + 1 }, (_, offset) => first + offset);
  });
  return [...new Set(nodes)];
}
