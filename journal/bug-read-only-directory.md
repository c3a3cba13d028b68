# One read-only data directory stopped the cluster (F54)

**Found by** an independent model-run test of membership.

**Symptom.** With one of three directories read-only, a crash during an admission left 30 of 30 names unavailable until the directory was
writable again. No recovery completed either, even on command.

**Cause.** An acceptor synced an admission before it accepted it. Once the leader had accepted, Paxos had to complete that value, and the only
other member never could. A recovery needed the seal on every disk.

**Fix.** The sync is now a step before phase 2, so the leader can still drop the value, and does after 1 s if other changes wait. Once a quorum has
synced it, members accept without their disks, also from a later leader. A sync that only protects the view number is skipped after 1 s. A recovery
continues without unsynced seals if they are a minority of the old and the new view, or on command; otherwise the coordinator names the disks.
`recovery.pml` holds with two read-only disks of four, and fails without that limit.

Accepting without any sync after a timeout was rejected on paper: with one more disk rolled back, no disk would list the new member.

**Test.** `ReadOnlyDiskTest`.

**Cost.** Admitting another disk takes one more round trip, and sends the proposal twice. Three messages gain an optional last byte, which 0.2.0
ignores: it syncs and accepts as before, so a mixed cluster is safe but keeps the bug.

## An evicted node stayed out under `available`

**Found by** the seed search (72000004222). One of three nodes was evicted, and the older of the other two had a read-only disk. The admission waited
for a quorum of disks, and the node refused all calls (S7).

**Fix.** That sync lets a recovery know every possible member, which only `exclusive` needs. Under `available`, the leader continues without it after
a second. Under `exclusive` the node still waits for the disk.

**Test.** `ReadOnlyDiskTest.admitsWithoutAQuorumOfDisksUnderTheAvailablePolicy`. **Cost.** None beyond the policy's own.
