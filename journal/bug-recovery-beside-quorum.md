# A recovery beside a running quorum (F3)

**Found by** reading the code, and confirmed by two expected failures in `DivergedViewTest`.

**Symptom.** Names have two owners until the heal, after `cluster recover` or `cluster init` on the minority's side of a split, or after the
directory of a view of one is restored there.

## What is fixed

**Cause.** `cluster recover` asked only the seeds. If those were all on the minority's side, it recovered there even when the operator's machine
reached the quorum.

**Fix.** Unless a seed holds a lease, the command also asks the members that the recovery waits for, and a sample of the seed's view, 64 in all.
If they have a quorum, it reports that and changes nothing. A restarted seed has no view, so the admin command `missing-members` lists the first eight.

**Test.** `ClusterCommandTest.recoversNothingBesideAQuorumThatOnlyTheCommandReaches`.

**Cost.** One more round of queries, which lasts a connection timeout if machines are gone.

## What no system can prevent

Take three members A, B and C, and two runs. In the first, B and C are destroyed. In the second, they are cut off from A and from the operator,
and keep serving, as a quorum must (S7). In both, the operator runs `cluster recover` at A. A and the command receive the same inputs in both
runs, so they act alike. In the first run A must serve, because that is the command's purpose. So it serves in the second, beside B and C.
The same argument holds for `cluster init` on emptied seeds, with a new deployment as the first run.

For the restored directory, let A be the only seed. In the first run the cluster never had another member, and A restarts. In the second, B and C
joined and are now cut off, and A restarts with its disk of the first run. A's disk and inputs are equal. It must continue by itself in the first
run, so it does in the second. That run rolls back the disks of a quorum of a view, which the guarantees assume not to happen.

| Way out | Why it is not taken |
|---|---|
| A lease in the checkpoint store as a witness | B and C would have to stop whenever they lose the database, and a cluster needs no store. Durable states are fenced by their tokens already |
| Detect a restored directory by its inode or change time | A snapshot of the volume keeps both, and a directory that was only moved would need an operator |
| Never recover a view of one by itself | Every single node, and every graceful stop of a cluster, would need an operator |

These were judged on paper. The command has since come to [need a confirmation](confirmed-recovery.md), and tests of the refusals replace the two expected failures.
