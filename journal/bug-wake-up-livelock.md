# Pollers on a distant database never reached the reminders

**Found by** an independent model-run test of the operator's tools. With a round trip of 20 ms and 3,000 actors that restart after a host's
loss, 0 of 20 reminders fired in the 90 s after a short outage.

**Cause.** A poll postponed each running actor's wake-up with its own statement. With 256 it outlasted both its leases and the host's timeout, so
it postponed nothing, and the next poll made all rows due again.

**Fix.** One statement postpones them all, so the number of a poll's round trips does not depend on the number of actors.

**Test.** `StoreFaultTest.postponesAFullPollOfRunningActorsInOneStatement`.

**Cost.** None known.
