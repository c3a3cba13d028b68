# Concurrent `cluster restart` commands drained every node at once (F27)

**Found by** an independent model-run test of the operator's tools. Three commands, one for each of three nodes, all exited with 0,
and 60 of 60 sessions were empty.

**Cause.** The check that all members are ready and the drain were separate steps. Once every member drained, the nodes took that for
a stop of the cluster.

**Fix.** A command first reserves its node (`RestartReservation`), and then checks that no other member is reserved, draining or
unready (`RestartLock`). Of two commands at least one sees the other, releases its node and retries after a random delay. The one that
goes on also reserves a peer, until its node is back and has been watched. A reservation expires unless it is repeated within 30 s,
and the drain is refused unless it still holds. A node with actors is refused if no other member runs any of its kinds.

**Failed attempt.** At first no peer was reserved, and a command instead waited for the return of every node that it had seen
draining. An independent model-run test of that fix found three faults: a command waited in vain for a node that was scaled in, one
that began while a node was down did not wait at all, and one took a starting node for a refused one.

**Rejected.** A condition in the view would need a new intent in every lease renewal, and so a new wire version.

**Tests.** `RestartCommandTest.drainsOneNodeAtATimeUnderConcurrentCommands` and `refusesTheOnlyHostButDoesNotWaitForAPeerThatHasLeft`.

**Cost.** One more round of status queries for each node. A command that is killed delays the next by up to 30 s. The
status has the new field `is_drain_pending`. Nodes of 0.2.0 have no
reservations, and are restarted without one.
