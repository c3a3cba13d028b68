# A minority whose data ports reach only each other stays in the view

**Found by** an independent model-run test of the core on real processes.

**Symptom.** A firewall drops the datagrams from three of five nodes to the data ports of the other two. About a third of the calls end as `unknown` for as long as
the rule lasts (S7, P4). All nodes are ready, and none logs a warning. Two such nodes that join get all their shards (S9). 0.2.0 fails too.

**Cause.** `DataPathProber` takes the answer of any one peer on another machine as proof that the port works.

**Failed attempt.** A prototype required answers from a quorum, and probed every member that had not answered. One run of each case, for 15 s, in the idle cluster of
`NodeImpairmentTest`, with five nodes unless stated. Overload was not tried.

| Fault | One answer suffices | A quorum must answer |
|---|---|---|
| Data ports split 3 to 2, one way or both | Nobody is evicted | The two are evicted |
| Split 2 to 2, of four nodes | Nobody is evicted | The side without the oldest is evicted |
| Split 2 to 2 to 1 | The single node is evicted | All five are impaired, and nobody is evicted |
| Two crashes; 5% loss; two peers paused for 2 s | No healthy node is impaired | The same |
| Three data loops stall | No healthy node is impaired | Both healthy nodes are impaired |
| Two data loops stall, and a third node crashes | The two healthy nodes remain | **A healthy node is evicted too** |

It also failed `keepsAMemberWhoseDataPortReachesOneOther` and one case of `givesNoShardsToHalfOfTheNodesWithBlockedDataPorts`, and an idle cluster's probes grow with the square of its size.
A node cannot tell its own blocked port from its peers' stalled loops. The control port's census counts only while an issuer reports a quorum. The data port needs
the same evidence, that some other member's data port reaches a quorum, and no message carries it.

**Fix.** [The leader compares the members](comparing-members.md).
