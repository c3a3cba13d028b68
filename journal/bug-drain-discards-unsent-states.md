# A drain discarded the states that it had not sent after 15 s (F28)

**Found by** an independent model-run test with recorded client histories. With 250 states of 1 MB on a link of 100 Mbit/s, about 40
were shut down for "no room", whatever `node.drain_timeout` said, after 738 restarts on the draining node.

**Cause.** Up to 256 actors stopped at once, before their sizes were known. One that found the link full for a second counted its
target as rejecting, and 15 s after its first attempt a rejection was final.

**Fix.** A full link postpones a move, and a postponement starts no timeout: the limits count from the first real rejection, and from
the first time that the actor was busy. `MovePacer` estimates the next states' lengths from the latest ones, and stops only as many
actors as make 4 MiB, but at least two. The others keep serving.

**Failed attempts.** That limit alone was too slow on a link with a delay: an independent model-run test of the fix lost 375 of 1,500
states at `node.drain_timeout`. Keeping a constant 4 MiB in transit filled a link of 40 Mbit/s so far that a request was still refused
5 s after the drain. The window now also follows what has arrived in the last half second
(`DrainStateTest.fillsADelayedLinkWithMediumStates`).

That test adds 25 ms of delay to running links, and then lost 955 states, in two of two runs. The links' shared window,
which shrinks while the network seems to queue, takes that delay for a queue. In the simulator, 80 MB then need 31 s, and 7 s with the
full window. The shrinking was [undone](bug-large-reply-overload.md). The drain then keeps all states in 21 s, where 0.2.0 takes 16 s.

**Test.** `DrainStateTest.waitsForASlowLinkAndStopsEachActorOnce`, which loses states without the fix.

**Cost.** A node's first moves start with two actors, and reach the full rate after about twenty small states. `node.drain_timeout`
still ends a drain that needs longer. In the last run at 100 Mbit/s, 23 of 252 actors started once more on the draining node.
