# One node with other types took over a recovery

**Found by** an independent model-run test of upgrades.

**Symptom.** After all five nodes had crashed, the first restarted with an incompatible jar or another `ownership.policy`. It served as a view of
one, and refused the four correct nodes.

**Cause.** The founders are the coordinator and the responders with its types and settings, however few. The election ranks only stored views and addresses.

**Fix.** A coordinator that has not been a member, and differs from most responders, yields once for 10 s. It cannot just step back, since it may be
the only holder of the newest view. So it announces view 0, which ranks it last, and reports that view's members as candidates, for which every
coordinator waits. The next coordinator thus requires all nodes that the first did. No message changes.

**Tests.** `RefusedNodeTest.recoversWithTheSettingsOfMostNodesAfterAFullStop` and `recoversAlthoughNoTypesHaveAMajority`.

**Cost.** One more election after a full stop in the first half of a deploy, or 10 s if no release has half of the nodes.

**What remains.** `cluster recover` continues with the types and settings of the node that gets the command. A node with the policy `available` that
runs alone for 6 s founds a side with its own. In both cases the others log why they are refused, and restarting that node correctly repairs it.
