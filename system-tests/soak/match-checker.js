// Checks one match by what its clients sent and received. It has no access to the cluster.
import { computeDigest, getProgress } from "./frame.js";

/** The outcome of an input. THROWN is the unknown outcome of an input whose handler must throw. */
export const Status = { PENDING: 0, OK: 1, REFUSED: 2, UNKNOWN: 3, THROWN: 4 };

/** The bit of a frame's `errorCount` that marks a wrong checksum; the lower bits count inputs. */
export const CORRUPTION_SHIFT = 20;

export class MatchChecker {
  /** Whether a client was refused with `state_lost`. RunChecker then judges the loss. */
  isLossAnnounced = false;
  #actor;
  #onViolation;
  #players = [];
  #reportedRules = new Set();

  constructor(actor, onViolation) {
    this.#actor = actor;
    this.#onViolation = onViolation;
    this.resetHistory();
  }

  /** Begins a new history, after the operator has accepted a loss that the clients were told of. */
  resetHistory() {
    this.isLossAnnounced = false;
    this.digestsByTick = new Map();
    this.activationsByToken = new Map();
    this.birth = 0;
    this.maxTick = 0;
    this.maxBonus = -1;
    this.maxBonusTick = 0;
    for (const player of this.#players) {
      player.maxConfirmed = 0;
      player.observations = [player.progress];
    }
  }

  #report(rule, details) {
    if (!this.isLossAnnounced && !this.#reportedRules.has(rule)) {
      this.#reportedRules.add(rule);
      this.#onViolation({ rule, actor: this.#actor, ...details });
    }
  }

  addPlayer() {
    const progress = { last: 0, count: 0 };
    const player = {
      slot: this.#players.length,
      statuses: new Uint8Array(1024),
      sentCount: 0,
      pendingCount: 0,
      maxConfirmed: 0,
      tick: 0,
      token: 0n,
      progress,
      observations: [progress],
    };
    this.#players.push(player);
    return player;
  }

  getPendingCount() {
    return this.#players.reduce((sum, player) => sum + player.pendingCount, 0);
  }

  /** Returns the input's number; the first is 1. */
  recordSend(player) {
    player.pendingCount++;
    if (++player.sentCount === player.statuses.length) {
      const statuses = new Uint8Array(2 * player.sentCount);
      statuses.set(player.statuses);
      player.statuses = statuses;
    }
    return player.sentCount;
  }

  /** `reply` is the frame that answered the input, and `mustThrow` whether its handler throws. */
  recordOutcome(player, number, outcome, { reply, mustThrow = false } = {}) {
    const { slot } = player;
    if (player.statuses[number] === Status.PENDING) {
      player.pendingCount--;
    } else {
      this.#report("second-outcome", { slot, number });
    }
    if (outcome === "ok") {
      player.statuses[number] = Status.OK;
      player.maxConfirmed = Math.max(player.maxConfirmed, number);
      if (mustThrow) {
        this.#report("thrown-input-confirmed", { slot, number });
      }
    } else if (outcome === "refused") {
      player.statuses[number] = Status.REFUSED;
    } else {
      player.statuses[number] = mustThrow ? Status.THROWN : Status.UNKNOWN;
    }
    if (reply !== undefined && getProgress(reply, slot).last !== number) {
      this.#report("wrong-reply", { slot, number, ...getProgress(reply, slot) });
    }
  }

  recordWatchEnd(player, { reason, message }) {
    this.#report("watch-ended", { slot: player.slot, reason, message });
  }

  /** `token` is the fencing token of the activation that published `frame`. */
  recordFrame(player, frame, token) {
    const { tick, errorCount } = frame;
    const { slot } = player;
    this.birth ||= frame.birth;
    if (frame.birth !== this.birth) {
      this.#report("blank-restart", { slot, tick, maxTick: this.maxTick });
    }
    if (errorCount !== 0) {
      const rule = errorCount >> CORRUPTION_SHIFT ? "corrupt-state" : "input-doubled-or-reordered";
      this.#report(rule, { tick, errorCount });
    }
    if (tick < player.tick || token < player.token) {
      this.#report("tick-taken-back", {
        slot,
        tick,
        previousTick: player.tick,
        token: `${token}`,
        previousToken: `${player.token}`,
      });
    }
    player.tick = tick;
    player.token = token;
    this.#recordDigest(slot, frame, token);
    this.#recordActivation(frame, token);
    this.#recordBonus(frame);
    this.maxTick = Math.max(this.maxTick, tick);
    this.#recordProgress(player, getProgress(frame, slot));
  }

  #recordDigest(slot, frame, token) {
    const digest = computeDigest(frame);
    const knownDigest = this.digestsByTick.get(frame.tick);
    if (knownDigest === undefined) {
      this.digestsByTick.set(frame.tick, digest);
    } else if (knownDigest !== digest) {
      this.#report("different-ticks", { slot, tick: frame.tick, token: `${token}` });
    }
  }

  #recordActivation({ tick, startTick }, token) {
    let activation = this.activationsByToken.get(token);
    if (activation === undefined) {
      activation = { startTick, maxTick: 0, firstSeenTime: Date.now() };
      this.activationsByToken.set(token, activation);
    }
    activation.maxTick = Math.max(activation.maxTick, tick);
  }

  /** Only v2 has the component `bonus` and raises it in each tick. v1 must carry it unchanged. */
  #recordBonus({ tick, bonus }) {
    if (bonus >= 0 && tick > this.maxBonusTick) {
      if (bonus <= this.maxBonus) {
        this.#report("new-component-lost", { tick, bonus, previousBonus: this.maxBonus });
      }
      this.maxBonus = bonus;
      this.maxBonusTick = tick;
    }
  }

  /** Keeps both sides of each change of last - count. Between two changes every input was applied. */
  #recordProgress(player, progress) {
    const previous = player.progress;
    if (progress.last < previous.last || progress.count < previous.count) {
      this.#report("input-taken-back", { slot: player.slot, progress, previous });
    }
    if (progress.last - progress.count !== previous.last - previous.count) {
      player.observations.push(previous, progress);
    }
    player.progress = progress;
  }

  /** Each activation must start at or after every tick that a player got from an earlier one. */
  checkActivations() {
    let seenTick = 0;
    const tokens = [...this.activationsByToken.keys()].sort((left, right) =>
      left < right ? -1 : 1,
    );
    for (const token of tokens) {
      const activation = this.activationsByToken.get(token);
      if (activation.startTick < seenTick) {
        this.#report("successor-lacks-seen-tick", { token: `${token}`, ...activation, seenTick });
      }
      seenTick = Math.max(seenTick, activation.maxTick);
    }
  }

  /** Every input must get an outcome, even after an announced loss. */
  checkPendingInputs() {
    const pendingCount = this.getPendingCount();
    if (pendingCount > 0) {
      this.#onViolation({ rule: "inputs-without-outcome", actor: this.#actor, pendingCount });
    }
  }

  /** `finalFrame` answered a call made after all inputs ended; without one, `failure` says why. */
  checkEnd(finalFrame, failure) {
    this.checkActivations();
    if (finalFrame === undefined) {
      this.#report("no-final-answer", failure);
    } else if (finalFrame.birth !== this.birth) {
      this.#report("blank-restart", { tick: finalFrame.tick, maxTick: this.maxTick });
    }
    for (const player of this.#players) {
      if (finalFrame !== undefined) {
        this.#checkFinalProgress(player, getProgress(finalFrame, player.slot));
      }
      this.#checkAppliedCounts(player);
    }
  }

  #checkFinalProgress(player, progress) {
    const { slot, maxConfirmed } = player;
    if (progress.last > player.progress.last) {
      this.#recordProgress(player, progress);
    }
    if (progress.last < maxConfirmed) {
      this.#report("confirmed-input-lost", { slot, ...progress, maxConfirmed });
    }
  }

  #checkAppliedCounts(player) {
    const observations = [...player.observations, player.progress];
    for (let index = 1; index < observations.length; index++) {
      const from = observations[index - 1];
      const to = observations[index];
      const counts = Object.values(Status).fill(0);
      for (let number = from.last + 1; number <= to.last; number++) {
        counts[player.statuses[number]]++;
      }
      const appliedCount = to.count - from.count;
      const details = { slot: player.slot, from, to, counts };
      if (appliedCount < counts[Status.OK]) {
        this.#report("confirmed-input-lost", details);
      }
      if (appliedCount > counts[Status.OK] + counts[Status.UNKNOWN] + counts[Status.PENDING]) {
        this.#report("refused-or-thrown-input-applied", details);
      }
    }
  }
}
