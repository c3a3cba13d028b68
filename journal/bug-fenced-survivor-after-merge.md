# A fenced activation survived a merge (F14)

**Found by** two independent model-run tests, of the store and of the clients' history. Under `available`, the small side of a split
confirmed saves and reminders. After the heal, the large side's activations served their old state for 170 s, no reminder fired, and
57 of 57 one-way credits vanished.

**Cause.** The merge keeps the large side's activation, but the claim in the store belongs to whichever restored last. An activation
learned of that only at its next write.

**Fix.** When a view under `available` admits a member, `ClaimChecks` puts an `Input.ClaimCheck` before the messages of each activation
that uses the store. It asks the store with `transferAll`, which carries no state, and stops if the claim is gone. A durable
actor holds its messages meanwhile.

The first version checked a durable actor with a write. An independent model-run attempt to break it found that this encoded all states
at once: a join ended a node whose states took 150 of its 400 MiB. It also skipped a plain actor that had moved and not saved since.

Comparing tokens in the registry would miss a duplicate that has stopped. Checking only for members that this node saw evicted would
miss those that joined the other side, or nodes that joined this one.

Three cases remained after that:

| Case | Fix |
|---|---|
| A plain actor that had moved, and not created its `Checkpoints` since, had nothing that could check | The check opens the store's session itself |
| The other side is lost for good, and no node joins | A round of checks every 20 s, which holds no message and delays no move |
| The return of a drained address was exempt, to keep deploys cheap. An independent model-run test restarted such a node behind a partition, and 22 of 30 actors were stale 32 s after the heal | That return starts a round at once |

Rounds only after an eviction would miss the nodes that join later.

**Tests.** `DurableMergeTest` and `MovedClaimTest.stopsAFencedMovedActor*`. The first test of a smaller side passed without the
fix, because the larger side's registry ends an activation whose name it has run. It now has three sides.

**Cost.** Under `available`, such a join costs one store operation for each activation, and durable actors refuse requests if the
store is down then. The rounds cost up to 2,000 row updates a second in the whole cluster, so above 40,000 activations they take longer than 20 s.
During a split, a side that only reads a name now takes its claim back once per round. Recordings have two new input types.
