# An automatic recovery waited for an operator (F67)

**Found by** independent model-run tests of membership and of the operator's commands. In each case all members ran with their directories.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| A disk was full during one view change | A write that had invalidated the old hint counted as done | `DataDirectory` repeats it every second | `DataDirectoryTest.repeatsAFailedWriteUntilItSucceeds` |
| A node had just changed its address | The view listed its id twice, like two copies of a disk | The view that admits the holder of a member's lock evicts that member | `AutomaticRecoveryTest.continuesJustAfterAMemberHasChangedItsAddress` |
| A seed had left, and the others were stopped gracefully | The stop ends in a view of one, which needed every seed | After 10 s, most of the nodes from which the view has shrunk suffice too; the hint lists them | `AutomaticRecoveryTest.continuesAfterAGracefulStopWithoutASeedThatHasLeft` |
| Half or more of the nodes had left before such a stop | Every address that had ever left counted | Only the members of the last view that lasted five minutes count | `continuesAfterAGracefulStopThatFollowsAScaleIn` |
| A directory had just moved to another machine | No lock proves the old process's end, so the view listed the id twice | `DuplicateDiskCheck` defers the joiner until the old address has answered or been evicted | `continuesJustAfterADirectoryHasMovedToAnotherMachine` |

**Failed attempt.** Without the 10 s, a rolled-back view of one recovered before a running seed had answered, which made a generation fall in
seed 2303 of `RandomFaultTest`. That schedule breaks the assumption on disks, but the rule for seeds exists to survive most such cases.

**A second failed attempt** let exactly half of the former members suffice, the last one among them. An independent model-run test ran `cluster recover`
on the other half while this one was down, and then started this one behind a partition: names had two owners. The rule is undone, and
`recoversNoHalfOfAStoppedClusterBesideTheForcedRecoveryOfTheOther` guards against it.

**A third attempt was too wide.** Any majority of the former members sufficed. After a graceful stop, `cluster recover` on one seed, and the return of
the other four nodes behind a partition, names had two owners, where 0.2.0 had waited for that seed. A model's review of the rule found this, and
`recoversNoMajorityOfAStoppedClusterBesideTheForcedRecoveryOfTheRest` fails on it. Now every node must answer too that was a member when the last one began
to stop, which is what a crash at that instant requires. If the last one was alone by then, all former members must answer.

What remains cannot be closed while O13 holds. Let a seed leave, and the others then stop together. In one run the seed is gone for good, and O13 requires
the others to continue. In the other an operator has recovered the cluster from that seed, against the command's condition, behind a partition. The others
have the same disks and inputs in both.

**Rejected on paper.** A majority of the seeds: two restored backups of five nodes can be two of three seeds
(`foundsNoSecondClusterFromAMinorityOfTheBackupsOfAGracefulStop`). Counting a doubled id once: a copy may have continued alone behind a split.

**What still needs the operator.** A graceful stop within five minutes after half or more of the nodes have left, a stop of one node after another
within five minutes after any has left, or a stop of a cluster that was scaled in to one node, if a removed node is still a seed. The disks are then in the same state as restored ones beside a running cluster.

**Cost.** The hint of a view of one lists the former members, in the extension that 0.2.0 ignores. A directory that has moved to another
machine joins only after the eviction of its old address, and a copy of a member's directory after that member's next renewal.
