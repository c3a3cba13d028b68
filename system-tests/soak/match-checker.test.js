// Each rule of MatchChecker fails on a history that breaks it, and no rule on a correct history.
import assert from "node:assert/strict";
import { test } from "node:test";
import { decodeFrame } from "./frame.js";
import { CORRUPTION_SHIFT, MatchChecker } from "./match-checker.js";

/** `last` and `count` are the progress of slot 0. */
function createFrame({
  tick = 1,
  hash = tick,
  birth = 7,
  startTick = 0,
  bonus = -1,
  errorCount = 0,
  last = 0,
  count = last,
} = {}) {
  const fields = [tick, hash, birth, startTick, bonus, errorCount, last, count, 0, 0];
  const bytes = Buffer.alloc(4 * fields.length);
  fields.forEach((field, index) => bytes.writeInt32LE(field, 4 * index));
  return decodeFrame(bytes);
}

/** A match with a player who sends inputs, and a spectator. */
class History {
  rules = [];
  checker = new MatchChecker("match/0", ({ rule }) => this.rules.push(rule));
  player = this.checker.addPlayer();
  spectator = this.checker.addPlayer();

  addFrame({ token = 1n, ...fields } = {}, player = this.player) {
    this.checker.recordFrame(player, createFrame(fields), token);
    return this;
  }

  addSpectatorFrame(fields) {
    return this.addFrame(fields, this.spectator);
  }

  /** The input stays pending if `outcome` is undefined. */
  addInput(outcome, details) {
    const number = this.checker.recordSend(this.player);
    if (outcome !== undefined) {
      this.checker.recordOutcome(this.player, number, outcome, details);
    }
    return this;
  }

  addInputs(...outcomes) {
    outcomes.forEach((outcome) => this.addInput(outcome));
    return this;
  }

  checkEnd(fields) {
    this.checker.checkPendingInputs();
    this.checker.checkEnd(createFrame(fields));
  }
}

/** The expected rule, the fault, and a history with that fault alone. */
const VIOLATIONS = [
  [
    "tick-taken-back",
    "a lower tick",
    (history) => history.addFrame({ tick: 2 }).addFrame({ tick: 1 }),
  ],
  [
    "tick-taken-back",
    "a lower token",
    (history) => history.addFrame({ token: 2n }).addFrame({ tick: 2, token: 1n }),
  ],
  [
    "successor-lacks-seen-tick",
    "a start before another player's tick",
    (history) =>
      history
        .addSpectatorFrame({ tick: 5 })
        .addFrame({ tick: 6, startTick: 4, token: 2n })
        .checkEnd(),
  ],
  [
    "different-ticks",
    "another hash",
    (history) => history.addFrame().addSpectatorFrame({ hash: 9 }),
  ],
  [
    "different-ticks",
    "other inputs",
    (history) => history.addFrame().addSpectatorFrame({ last: 1 }),
  ],
  [
    "blank-restart",
    "another birth in a frame",
    (history) => history.addFrame().addFrame({ tick: 2, birth: 9 }),
  ],
  [
    "blank-restart",
    "another birth in the final reply",
    (history) => history.addFrame().checkEnd({ birth: 9 }),
  ],
  [
    "corrupt-state",
    "a wrong checksum",
    (history) => history.addFrame({ errorCount: 1 << CORRUPTION_SHIFT }),
  ],
  [
    "new-component-lost",
    "a bonus that restarts after a rollback",
    (history) =>
      history.addFrame({ bonus: 1 }).addFrame({ tick: 2 }).addFrame({ tick: 3, bonus: 1 }),
  ],
  [
    "input-doubled-or-reordered",
    "a number that did not rise",
    (history) => history.addFrame({ errorCount: 1 }),
  ],
  [
    "input-taken-back",
    "a lower last number",
    (history) => history.addFrame({ last: 2, count: 1 }).addFrame({ tick: 2, last: 1 }),
  ],
  [
    "input-taken-back",
    "a lower count",
    (history) => history.addFrame({ last: 2 }).addFrame({ tick: 2, last: 2, count: 1 }),
  ],
  [
    "confirmed-input-lost",
    "the last input is missing",
    (history) => history.addInputs("ok", "ok").addFrame({ last: 1 }).checkEnd({ last: 1 }),
  ],
  [
    "confirmed-input-lost",
    "an earlier input is missing",
    (history) =>
      history.addInputs("ok", "ok", "ok").addFrame({ last: 1 }).checkEnd({ last: 3, count: 2 }),
  ],
  [
    "confirmed-input-lost",
    "an applied unknown input makes the total equal",
    (history) =>
      history
        .addInputs("unknown", "ok", "ok")
        .addFrame({ last: 1 })
        .checkEnd({ last: 3, count: 2 }),
  ],
  [
    "confirmed-input-lost",
    "one of 3,000 inputs is missing",
    (history) =>
      history
        .addInputs(...Array(3000).fill("ok"))
        .addFrame()
        .checkEnd({ last: 3000, count: 2999 }),
  ],
  [
    "refused-or-thrown-input-applied",
    "a refused input",
    (history) => history.addInputs("refused", "ok").addFrame({ last: 2 }).checkEnd({ last: 2 }),
  ],
  [
    "refused-or-thrown-input-applied",
    "a thrown input",
    (history) =>
      history.addInput("unknown", { mustThrow: true }).addFrame({ last: 1 }).checkEnd({ last: 1 }),
  ],
  [
    "thrown-input-confirmed",
    "ok for a handler that throws",
    (history) => history.addInput("ok", { mustThrow: true }),
  ],
  [
    "wrong-reply",
    "the reply to another input",
    (history) => history.addInput("ok", { reply: createFrame({ last: 2 }) }),
  ],
  [
    "second-outcome",
    "two outcomes for one input",
    (history) => history.addInput("ok").checker.recordOutcome(history.player, 1, "ok"),
  ],
  [
    "inputs-without-outcome",
    "a pending input",
    (history) => history.addInput().addFrame().checkEnd(),
  ],
  [
    "watch-ended",
    "a refused watch",
    ({ checker, player }) => checker.recordWatchEnd(player, { reason: "unavailable" }),
  ],
  [
    "no-final-answer",
    "a refused final call",
    ({ checker }) => checker.checkEnd(undefined, { reason: "unavailable" }),
  ],
];

for (const [rule, fault, recordHistory] of VIOLATIONS) {
  test(`reports ${rule}: ${fault}`, () => {
    const history = new History();
    recordHistory(history);
    assert.deepEqual(history.rules, [rule]);
  });
}

test("accepts a failover, a rollback, and unknown inputs with or without an effect", () => {
  const history = new History();
  history.addInput("ok", { reply: createFrame({ last: 1 }) }).addFrame({ bonus: 1, last: 1 });
  history.addSpectatorFrame({ bonus: 1, last: 1 });
  history
    .addInputs("refused", "unknown", "unknown")
    .addInput("unknown", { mustThrow: true })
    .addInput("ok");
  history.addFrame({ tick: 2, startTick: 1, token: 2n, last: 6, count: 3 });
  history.addFrame({ tick: 4, startTick: 3, token: 3n, bonus: 2, last: 6, count: 3 });
  history.checkEnd({ last: 6, count: 3 });
  assert.deepEqual(history.rules, []);
});

test("accepts a blank restart after an announced loss, and checks the new history", () => {
  const history = new History().addFrame({ tick: 5 });
  history.checker.isLossAnnounced = true;
  history.addFrame({ birth: 9, token: 2n }).checker.resetHistory();
  history.addFrame({ tick: 2, birth: 9, token: 2n });
  assert.deepEqual(history.rules, []);
  history.addFrame({ tick: 3, birth: 11, token: 2n });
  assert.deepEqual(history.rules, ["blank-restart"]);
});
