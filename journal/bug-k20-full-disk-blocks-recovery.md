# K20: a disk that was full at a stop blocked the restart

**Found by** an independent, model-run test.

**How it showed.** One of three disks is full while all nodes stop. The operator frees space and starts them, and the cluster waits for `cluster recover`.

**Cause.** `hint` was replaced through a new file. When none fitted, the node gave up its member id, since its disk had missed a write.

**Fix.** `hint.spare` reserves the blocks. If no new file fits, the node overwrites the spare and swaps the two files. A hard link keeps the blocks of the replaced one.

**Rejected.** To delete a reserve and retry: whatever has filled the disk would take those blocks first.

**Test.** `HintFileTest`. On a full tmpfs, the restarted cluster served without an operator.

**Cost.** One more small file. It does not help on a file system that copies on write, or if the hint outgrows the spare's blocks meanwhile.

## What remains of K20

**A read-only disk** (`open-failures/read-only-disk-from-the-start.yaml`) takes no write at all, so the spare does not help. Not traced.

**A seed that has left** is still awaited by a view of one. The two expected failures of `AutomaticRecoveryTest` were not fixed.
The first has the same drains, disks and inputs on nodes 0 and 1 as `recoversNoHalfOfAStoppedClusterBesideTheForcedRecoveryOfTheOther`, which requires the opposite result, so no system passes both.
The second differs from `recoversNoMajorityOfAStoppedClusterBesideTheForcedRecoveryOfTheRest` only in whether the silent seed left first or second.
Those two guards protect against an operator's false statement, which the guarantees exclude. So the promise could be kept, at the price of two owners after that mistake.
