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
