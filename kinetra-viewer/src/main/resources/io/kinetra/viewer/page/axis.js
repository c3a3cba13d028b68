import { SECOND, formatSeconds, formatTimeOfDay } from "./format.js";

/** @import { Interval, Run } from "./types.js" */

const CLOCK_STEPS = [15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 21_600, 43_200].map(
  (seconds) => seconds * SECOND,
);

/**
 * Returns the ticks of a time axis: at round clock times if the run has any, or else at round run times.
 * @param {Run} run
 * @param {Interval} range
 * @param {number} nanosPerPixel
 */
export function listTicks(run, { startNanos, endNanos }, nanosPerPixel) {
  const { wallClock } = run;
  const minStep = (wallClock ? 140 : 90) * nanosPerPixel;
  const power = 10 ** Math.floor(Math.log10(minStep));
  const steps = wallClock && minStep > 10 * SECOND ? CLOCK_STEPS : [power, 2 * power, 5 * power];
  const step = steps.find((candidate) => candidate >= minStep) ?? 10 * power;
  const digitCount = Math.max(0, Math.ceil(Math.log10(SECOND / step)));
  const dayNanos = wallClock
    ? (wallClock.originSeconds % 86_400) * SECOND + wallClock.originNanos
    : 0;
  const ticks = [];
  for (
    let nanos = Math.ceil((startNanos + dayNanos) / step) * step - dayNanos;
    nanos < endNanos;
    nanos += step
  ) {
    const seconds = `${formatSeconds(nanos, digitCount)} s`;
    const clock = formatTimeOfDay(run, nanos).slice(
      0,
      "00:00:00".length + (digitCount && digitCount + 1),
    );
    ticks.push({ nanos, label: wallClock ? `${clock} (${seconds})` : seconds });
  }
  return ticks;
}
