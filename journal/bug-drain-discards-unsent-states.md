# A drain discarded the states that it had not sent after 15 s (F28)

**Found by** an independent model-run test with recorded client histories. With 250 states of 1 MB on a link of 100 Mbit/s, about 40
were shut down for "no room", whatever `node.drain_timeout` said, after 738 restarts on the draining node.

**Cause.** Up to 256 actors stopped at once, before their sizes were known. One that found the link full for a second counted its
target as rejecting, and 15 s after its first attempt a rejection was final.

**Fix.** A full link postpones a move, and a postponement starts no timeout: the limits count from the first real rejection, and from
the first time that the actor was busy. `MovePacer` estimates the next states' lengths from the latest ones, and stops only as many
actors as make 4 MiB, but at least two. The others keep serving.

**Test.** `DrainStateTest.waitsForASlowLinkAndStopsEachActorOnce`, which loses states without the fix.

**Cost.** A node's first moves start with two actors, and reach the full rate after about twenty small states. `node.drain_timeout`
still ends a drain that needs longer.
