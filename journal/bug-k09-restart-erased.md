# K9: completing a row erased the actor's restart

**Found by** independent, model-run tests.

**How it showed.** Replicated actors with `withRestartAfterHostLoss()` stayed stopped, and nothing reported it: after an exception in `onStart` on an heir or a move's target, after a restart with `final_states`,
after `cluster lost --accept`, and after the crash of a host on which they had thrown during an outage.

**Cause.** Each caller passed the row's wake-up, which it had from the activation's last change. An activation without a change passed none, which meant "stopped".
The header *finish* also stood both for `stop()` and for a failure.

**Fix.** `RowWakeUp.derive` computes the wake-up of every write, from the row's reminders and outbox and from the facts that `WakeUpTracker` keeps. A restart is now the default, and only evidence removes it:
the actor's last change, the header *finish*, a state that says that it has stopped, or `cluster lost --end`. For such a kind, *finish* now means `stop()` alone. The copy or final state of a failed or shut down actor says *ask the store*,
so whoever gets it starts the actor. The restart of an activation that has ended is due at once, because the report of its end may reach the store before its last write.

**Tests.** The tests of `ReplicatedWakeUpTest` whose names begin with `restarts`.

**Cost.** No format changes. A final state that 0.4.0 wrote does not say whether the actor had stopped, so it restarts; the manual already tells `onStart` to expect that.
