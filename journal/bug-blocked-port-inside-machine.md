# Blocked data ports stayed in the view if their machine also had a healthy node

**Found by** a developer, who ran `NodeImpairmentTest.givesNoShardsToHalfOfTheNodesWithBlockedDataPorts` with 7 nodes.

**How it showed.** Three of seven nodes had blocked ports, also towards their own machine, as without shared memory. Nobody was evicted.

**Cause.** A census counted the voters on its own machine as having answered. Two blocked nodes so counted a healthy neighbour, and claimed a quorum of four. The third took them for its relays.

**Fix.** They are still no part of the sample, but a quorum that depends on them needs their answers. They are probed only then.

**Test.** That case. **Cost.** One local round trip in the census of a small view.
