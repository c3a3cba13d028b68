# The independent check excused lost states and unreachable durable names (F98)

**Found by** a model's reading of the check against the promises.

**Cause.** `state-kept` excused a state that was lost in a move if any node failed within 250 ms, even after the blank start, because the record did not
know the move's target. `names-answer` left out the names with checkpoints. CI ran no schedule with a kill or a split.

**Fix.** The fault must precede the blank start, and either hit the source, or the source's log must say that the target of this activation failed. Names with
checkpoints are judged like the others; only a crash of the store excuses them. `./kinetra test` also runs `processes-short`.

The log does not name the target, so a source that wrongly reports a failed target within 250 ms of another node's failure still passes.

**Tests.** `independent-check/test/actors.test.js`, whose two expected failures now pass. The records of `moves`, `processes`, `network`, `machines` and
`routers`, one run each, keep both stricter promises.

**Cost.** One more schedule in CI. A schedule that freezes a process in a write to SQLite can now fail `names-answer`.
