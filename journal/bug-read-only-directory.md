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

## The disk of a former member blocked a recovery

**Found by** the seed search (74000004625 and 75000004758, P5). Graceful stops had shrunk the view to one member, whose disk worked. After all nodes had restarted,
no view was founded for as long as another node's disk was read-only.

**Cause.** The recovery compared the number of all unsynced seals with the size of the smaller view, here 1. But a disk can only be part of a quorum of a view that lists it.

**Fix.** Each of the two views counts the unsynced disks of its own members. `recovery.pml` has the same rule, and holds with two read-only disks.

**Tests.** `ReadOnlyDiskTest.recoversBesideTheReadOnlyDiskOfAFormerMember`, `waitsForTheReadOnlyDiskOfTheLastMember` for the other side, and both schedules in
`scenarios/regressions`. Of 60 seeds of 74000004625, all failed before and none does now. **Cost.** None.

## The only host could not return

**Found by** the seed search (39000018899, P5). The only host left, and its vote passed to a gateway with a read-only disk. The host's return then needed a sync on that disk.

**Fix.** The last host removes itself only once a quorum of its successors has synced that view. If they answer and do not sync, it exits as a member, and its next process recovers the cluster.

**Tests.** `VoterTest.passesTheLastHostsVoteOnlyToAQuorumOfWritableDisks` and `only-host-with-read-only-disk.yaml`, whose 60 other seeds pass too. **Cost.** The last host's leave waits for the others' disks.

**If the disks fail after the host has left,** no host is admitted until they are repaired (`admitsNoHostWhileTheDisksThatHaveItsVoteAreReadOnly`). In one run the host never returns, the gateway restarts, and it must admit a new host.
In the other it has admitted the former host without a sync, is cut off from it, and restarts. Its disk and inputs are equal, so names would have two owners. Keeping the former host on the gateway's disk would separate the runs,
but the first would then need an operator. Rejected on paper: hosts that scale to zero are commoner than read-only disks.
