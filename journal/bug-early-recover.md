# `cluster recover` just after a crash did nothing (F68)

**Found by** an independent model-run test of the operator's commands.

**Symptom.** Directly after two of three nodes were killed, the command printed "The cluster has a quorum", with status 0.

**Cause.** A lease outlasts its quorum by up to `lease.duration`. The command took it for a quorum, and so did `RecoveryCoordinator`, which
dropped the request of `KinetraNode.recover` and of the gateway in the same way.

**Fix.** Unless most members answer with a lease, the command waits until the contact's has ended. The coordinator drops a request only for a
lease that was issued after it.

**Test.** `RecoveryTest.recoversOnACommandThatPrecedesTheEndOfTheLeases`, and `dropsTheCommandOnceAQuorumHasRenewedTheLease` for the other
side. On real processes the command recovered the cluster in 11 s.

**Cost.** If the command cannot connect to most members of a working cluster, it takes 61 s to report the quorum. A request to a working
member stays pending until its next renewal is published, for about a second.
