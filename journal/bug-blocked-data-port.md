# A node with a blocked data port stayed a member (F53)

**Found by** an independent model-run test of membership.

**Symptom.** With the datagrams to one node's data port dropped, about 40% of the calls ended as `unknown` for as long as the rule lasted. Every node was ready.

**Cause.** Every test of a node used the control port.

**Fix.** `DataPathProber` takes each ack as proof that the port works. After 2 s without one it sends the links' existing `PATH_PROBE`, which 0.2.0
answers too. A node that gets no answer from any member for 4 s, while its quorum works, is impaired. Overload and paused peers do not
count, because one answer suffices and a node that sheds load reports no failure. After its probation the node returns as a starting member, asks for no
shards and is not ready until a probe is answered, and is evicted again otherwise.

**Failed attempts.** Inside the link layer, the timer broke the rule that an idle layer has no deadline. A first version repeated its probe to the
last good peer only, so that peer's fault impaired healthy nodes: 3 of 259 searched seeds broke S2.

**Found on the way.** An idle node raised its admit share by one step per poll, not per interval, so it could still refuse a call 5 s after an
overload. `DrainStateTest.waitsForASlowLinkAndStopsEachActorOnce` showed that on 6 of 20 seeds without the probes, and on 8 with them. The step now follows the elapsed time, and none of the 20 fails.

**Test.** `NodeImpairmentTest`. On real processes, calls failed for 6 s of 60 with a blocked member, and for none with a blocked joiner.

**Cost.** An idle member sends one short probe every 2 s. A blocked node causes two views about every 20 s.

**A cluster of two.** A view in which half of the members would be starting gives them their shards at once, so the blocked one of two got names
after each return. An evicted address that returns to a view of one is now exempt. Only that one member applies the delta, and the joiner gets a
snapshot, so 0.2.0 need not know the rule. The second of two nodes gets its shards about 2.5 s later after an eviction.
`NodeImpairmentTest.givesNoShardsToTheSecondOfTwoNodesWithABlockedDataPort` shows it.

**Half of a larger cluster.** Two blocked nodes of four, or three of six, also got shards after each return. Changing how every member applies a delta would need a new
wire version. So the leader defers a node that it has evicted as impaired while that would make the starting members half of the view. The last of them joins once the others
are evicted again or have their shards, up to about 10 s later. A new leader does not know these nodes, so they can get shards once more.
`NodeImpairmentTest.givesNoShardsToHalfOfTheNodesWithBlockedDataPorts` shows it.
