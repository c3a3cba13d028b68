# Two operators gave up too early

## The simulated operator founded no cluster

**Found by** seed 7887 of `TradeSimulationTest`. All five disks were emptied, and the cluster never formed again.

**Cause.** A delay of 9.7 s still delivered datagrams of the lost cluster to node 0, so its blocker was `RUNNING_MEMBERS` when the simulated operator looked at it. That operator sent `cluster init` only for `NO_CLUSTER`, and only once.
The real command does not read the blocker, and the node founds the cluster once those datagrams have stopped. The nodes were right to wait.

**Fix.** The simulated operator does what the command does. **Test.** `SimulationRunTest.foundsANewClusterAlthoughDatagramsOfTheLostOneAreStillArriving`.

## `set-max-pause` blamed the data directories

**Found by** an independent model-run test, which cut off the first seed within a second of the command.

**Cause.** The command asked one node, and took any timeout for a failed sync.

**Fix.** If that node loses its lease or stops answering, the command goes to a seed with a lease, at most three times in all. It names the directories only if the node kept its lease.
**Test.** `MaxPauseCommandTest`, with fake admin endpoints.
