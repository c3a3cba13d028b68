/** A wall clock's resolution is at most 100 ms, in a browser that resists fingerprinting. */
const MIN_SUSPENSION_MILLIS = 250;

/**
 * A clock that also counts the device's suspensions, during which `performance.now` stops. It
 * takes each forward step of the wall clock for one.
 */
export class DeviceClock {
  #suspendedMillis = 0;
  /** An upper bound on the wall clock's lead over the monotonic one, at the last reading. */
  #lastLeadMillis = Infinity;

  /** Returns whole milliseconds from 0. */
  getMillis() {
    return this.getSuspendedMillis() + Math.floor(performance.now());
  }

  /** Returns the part of `getMillis` that the monotonic clock has not counted. */
  getSuspendedMillis() {
    const beforeMillis = performance.now();
    const wallMillis = Date.now();
    const stepMillis = wallMillis - performance.now() - this.#lastLeadMillis;
    this.#lastLeadMillis = wallMillis - beforeMillis;
    if (stepMillis >= MIN_SUSPENSION_MILLIS) {
      this.#suspendedMillis += Math.ceil(stepMillis);
    }
    return this.#suspendedMillis;
  }
}
