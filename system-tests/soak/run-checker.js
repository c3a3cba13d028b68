// Collects the violations of a run, and has the rules that span all matches of a step.
const MAX_LOGGED_PER_RULE = 6;
const MAX_LISTED_ACTORS = 8;
const MAX_PAUSE_STEP_GAP_MILLIS = 15_000;
const MIN_HEAP_SAMPLE_COUNT = 9;
const MAX_HEAP_GROWTH_RATIO = 1.1;

const getMedian = (values) => values.toSorted((left, right) => left - right)[values.length >> 1];

const describeActors = (actors) => ({
  count: actors.length,
  actors: actors.slice(0, MAX_LISTED_ACTORS),
});

export class RunChecker {
  step = { name: "start", mayLoseState: false };
  violations = [];
  countsByRule = {};
  #log;
  #heapSamplesByPid = new Map();

  constructor(log) {
    this.#log = log;
  }

  report(violation) {
    this.violations.push({ step: this.step.name, ...violation });
    this.countsByRule[violation.rule] = (this.countsByRule[violation.rule] ?? 0) + 1;
    if (this.countsByRule[violation.rule] <= MAX_LOGGED_PER_RULE) {
      this.#log(`VIOLATION ${JSON.stringify(this.violations.at(-1))}`);
    }
  }

  checkCommand(command, status) {
    if (status !== 0) {
      this.report({ rule: "command-failed", command, status });
    }
  }

  checkGracefulStop(statuses) {
    if (statuses.some(Boolean)) {
      this.report({ rule: "graceful-stop-failed", statuses });
    }
  }

  /** `actors` were refused as `state_lost`. */
  checkAnnouncedLosses(actors) {
    if (actors.length > 0 && !this.step.mayLoseState) {
      this.report({ rule: "state-lost", ...describeActors(actors) });
    }
  }

  /** `actors` have a player without ticks at the step's deadline. */
  checkStalledMatches(actors) {
    if (actors.length > 0) {
      this.report({ rule: "no-ticks-30s-after-step", ...describeActors(actors) });
    }
  }

  recordLiveHeap(pid, byteCount) {
    this.#heapSamplesByPid.set(pid, [...(this.#heapSamplesByPid.get(pid) ?? []), byteCount]);
  }

  /** Compares the last two thirds. In the first, clients and actors gather on the survivors. */
  checkLiveHeaps() {
    for (const [pid, samples] of this.#heapSamplesByPid) {
      if (samples.length < MIN_HEAP_SAMPLE_COUNT) {
        this.report({ rule: "too-few-heap-samples", pid, sampleCount: samples.length });
        continue;
      }
      const third = Math.floor(samples.length / 3);
      const middleBytes = getMedian(samples.slice(-2 * third, -third));
      const lastBytes = getMedian(samples.slice(-third));
      this.#log(`  pid=${pid} live_heap_bytes: middle=${middleBytes} last=${lastBytes}`);
      if (lastBytes > MAX_HEAP_GROWTH_RATIO * middleBytes) {
        this.report({ rule: "heap-grows", pid, middleBytes, lastBytes });
      }
    }
  }

  checkStepEnd({ maxGapMillis, unknownCount, hasAnnouncedLoss, unexpectedExits }) {
    if (this.step.name.includes("max-pause") && maxGapMillis > MAX_PAUSE_STEP_GAP_MILLIS) {
      this.report({ rule: "unreachable-over-15s", maxGapMillis });
    }
    if (unknownCount > 0 && !hasAnnouncedLoss) {
      this.report({ rule: "unknown-outcomes", count: unknownCount });
    }
    unexpectedExits.forEach((exit) => this.report({ rule: "unexpected-exit", ...exit }));
  }
}
