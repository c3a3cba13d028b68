# A full stop keeps its members

**Problem.** A graceful stop shrank the view to one member, so one restored backup was a quorum of the last view. Three rules tried to
tell that from a real restart: all seeds, a majority of the members of the last five minutes, and those since the last node began to stop.
[Their history](bug-recovery-waits-for-operator.md) has three failed attempts, and two expected failures remained.

| Option | Result |
|---|---|
| No view removes a member while all are draining | Rejected on paper. Each node would run until the slowest drain has ended, and an upgraded cluster would need all leaders to agree |
| **The disks keep listing those that left while all were draining** | Chosen. It changes no message, and 0.3.0 reads such a hint as a view of all of them |
| Also keep the last two nodes of a sequential stop | Rejected on paper: it is the second failed attempt again, which `recoversNoHalfOfAStoppedClusterBesideTheForcedRecoveryOfTheOther` guards against |

The rule is now: every listed member must answer, and if only one is listed, every seed. The five-minute window, the 10 s wait and
`includesFormerMembers` are deleted. A hint of 0.3.0 is converted when it is read: the members that left after its process began to stop
are listed again. The fixture `release-0.3.0/full-stop` is such a stop.

**Evidence.** `FullStopTest`. In `models/recovery.pml`, `FULL_STOP` with a stale disk holds in 1,878,287 states without assuming anything
about the views of the stop, and fails if the stored view shrinks.

**Cost.** A restart needs every node that stopped with the others, as after a crash; before, the last one and the seeds sufficed. A cluster
that shrank to one node, by a scale-in or by stopping one node after another, now always waits for a silent seed. Before, it continued
if that seed had left over five minutes before the others.

**Why it waits.** Let seed S leave, and B later stop alone. In one run S is gone, and B restarts. In the other, both restarted, S serves
behind a partition with later nodes, and B starts from a backup of the first stop. B's disk and inputs are equal. If nodes that stopped just
before B answer too, they may be backups as well, or S may have been recovered alone. Both break an assumption of the guarantees, so waiting
is a choice there, which keeps the rule to one sentence. The refusal names S, and removing it from the seeds or `--dead` ends it.

**The format.** Under wire version 6 the hint has format 3, in which the lost addresses and the recovery epoch precede the hash, and the
directory's `version` becomes 3 so that 0.3.0 refuses it instead of replacing it. Until then it is format 2, byte for byte.

## The five-minute window returns

Deleting the window was a regression. After a scale-in that removed a seed, 0.3.0 restarted by itself from nodes that had been stopped one
after another, and this rule did not. A view of one now again stores the members of its last five minutes, in both formats. If all of them
answer, they stand in for a silent seed after 10 s. The majority rule and `stopViewNumber` of 0.3.0 stay deleted, because nodes that stop
together are members on the disks. `continuesAfterAGracefulStopThatFollowsAScaleIn` is restored unchanged.

A cluster that ran as one node for five minutes, or whose seed stopped with the others and stays away, still waits, as in 0.3.0. That is the pair of
equal runs above with a single backup, or a forced recovery from the seed's disk. It is a refusal that names the seed, not a fault.
