# A slow handler on another host made a healthy node not ready

**Found by** an independent, model-run test. 0.4.0 has it too.

**How it showed.** A handler of 4.5 s on the older of two hosts made the younger one's gateway refuse calls to its own actors, and log "check the firewall".

**Cause.** [K56](bug-k56-slow-handlers-evict-healthy-host.md) excused such a failed test of the data port only at the leader. The node's own verdict, which decides its readiness, knew nothing of it.

**Fix.** An issuer follows its ack with `LoopsStalled` while it excuses the test, and the node reaches no verdict for three renewal intervals. A verdict that it had reached before stays.

**Test.** `BlockedQuorumTest` now asserts that no node reaches the verdict; three of its cases failed.

**Cost.** The message needs wire version 7, so the bug remains until `cluster upgrade`. A node with a blocked port stays ready for as long as no quorum's loops run.
