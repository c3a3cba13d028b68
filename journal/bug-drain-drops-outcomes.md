# A drain dropped the outcomes of an actor's calls, with status 0 (F29)

**Found by** an independent model-run test of the actor API. Matches asked a bank for a coin every 50 ms, and the bank answered after
80 ms. After a drain, 16 of 1,334 handled requests had had no outcome, so those coins were gone.

**Cause.** A hand-over held messages but not timers, so the actor was never idle. After 3 s the drain stopped it whatever it awaited,
and reported nothing.

**Fix.** A drain stops no actor that awaits an outcome, but takes away the sources of new calls while the actor owes no reply:

- From 3 s, `HandOver` defers timers and watch events. They run if the attempt fails. The deferral comes before the recorder, so a
  replay sees each input when it ran.
- From 7.5 s, new calls are refused, which ends a loop in which each outcome starts the next call. The actor gets that refusal. A
  call that it makes in return is refused too, but not awaited. The store's calls go on.
- After 19 s the actor moves, and the drain fails with its name.

The test of the last case found another bug: a node without actors waited for the requests of its ended actors, so one with a timeout
of a minute outlasted `node.drain_timeout`. It now waits only for its own.

**Failed attempt.** At first a waiting actor kept one of the 256 slots for active moves. An independent model-run test of the fix
drained 2,500 actors with long polls, and over 900 lost their state at `node.drain_timeout`. Busy actors now take no slot
(`DrainCallTest.movesThousandsOfActorsThatEachKeepACallOutstanding`).

**Tests.** The first three of `DrainCallTest`, which fail without the fix.

**Cost.** A drain waits up to 19 s instead of 3 s for an outcome. One that takes longer, such as that of a long poll, now fails the
drain if the actor has a state. From 3 s on, a busy actor's timers can be 0.8 s late, and from 7.5 s on they do not run.
