# Concurrent `cluster restart` commands drained every node at once (F27)

**Found by** an independent model-run test of the operator's tools. Three commands, one for each of three nodes, all exited with 0,
and 60 of 60 sessions were empty.

**Cause.** The check that all members are ready and the drain were separate steps. Once every member drained, the nodes took that for
a stop of the cluster.

**Fix.** A command first reserves its node (`RestartReservation`), and then checks that no other member is reserved, draining or
unready (`RestartLock`). Of two commands at least one sees the other, releases its node and retries after a random delay. It also
waits until the node that it saw restarting is back. A reservation expires after 30 s, and the drain is refused unless it still holds.

**Rejected.** A condition in the view would need a new intent in every lease renewal, and so a new wire version.

**Test.** `RestartCommandTest.drainsOneNodeAtATimeUnderConcurrentCommands`.

**Cost.** One more round of status queries for each node. The status has the new field `is_drain_pending`. Nodes of 0.2.0 have no
reservations, and are restarted without one.
