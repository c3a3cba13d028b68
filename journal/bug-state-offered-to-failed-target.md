# Moves lost states that they could have kept (F31)

**Found by** a model's reading of the journal and the docs, and then reproduced in the simulator.

## A target that crashes

The source cannot restart an actor that a failed target may have run, because that would take back what the target answered. The
source was meant to check first that the target answers, but it waited only for unacknowledged data, of which an idle link has none,
and a drain did not check at all. So a target that had crashed *before* the move was offered states, and those of which it was the
primary were lost.

**Fix.** Every move first exchanges a `SYNC` with its target.

What remains is a crash between that answer and the target's confirmation. No protocol closes this: whichever message lets the target
start, the source cannot tell a crash just before its arrival from one just after. The state is then lost like that of any actor
on the crashed node, and the source logs it.

## A state over 4 MiB

A drain shut down an actor whose state exceeded `actor.max_message_size`, although a link carries 16 MiB. It now uses the link's limit.
A larger state is [sent in parts](bug-large-state-lost-in-drain.md).

**Tests.** `DrainStateTest.offersNoStateToATargetWhoseCrashIsNotYetKnown` and `movesAStateThatExceedsTheMessageSize`, which fail
without the fixes.

**Cost.** One more round trip before a batch of moves, while the actors still run.
