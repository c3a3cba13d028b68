# S6 reported the state of a finishing actor as lost

**Found by** the fault search: seed 9500001129 of `replicated`, and earlier `finished-successor-after-stall`. Both were false reports.

**How it showed.** "Handed over its state, but no activation began with it", after a forced drain in an outage of the store.

**Cause.** The actor had called `stop()`, whose write waited for the store, and the move overtook that stop. Its successor restores the state and finishes without `onStart`,
which was the only place where the workload reported a state. In the traced run the source's last state had 27 ticks, and so had the one that the successor restored.

**Fix.** The workload also traces the state with which it calls `stop()`, each state that its codec or its supplier of initial states returns, and each accepted loss.
`MoveChecker` accepts a successor without `onStart` only if the source had called `stop()`, and the successor restored exactly that version, met no loss, and finished.

**Tests.** `scenarios/regressions/move-overtakes-stop.yaml`, of which 7 of 40 seeds failed and none does. `MoveCheckerTest` rejects a successor that finishes without a state, with an older one,
after a reported loss, or although the actor had not stopped.

**Wrong guess.** That every successor decodes a state. An actor that has never changed its state has none, and six of the seven seeds still failed.

**Not fixed by this.** `move-into-full-stop` shared the expected failure, and is a regression schedule now because none of 64 seeds fails. Its successor was shut down before it had restored,
and the state was intact after the restart. The checker would still report that, and why the schedule no longer reaches it is unknown.
