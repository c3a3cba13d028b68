# A join under `available` blocked durable actors

**Found by** an independent model-run test of the clients' history. An empty node joined two with 150,000 idle durable actors, and 149 to 179 light reads
failed within 5 s.

**Cause.** [The checks after a merge](bug-fenced-survivor-after-merge.md) all began at once, so the few actors with messages waited behind the idle ones.

**Fix.** An actor is checked when its next message arrives. The others follow at the pace of the background rounds.

**Test.** `DurableMergeTest.pacesTheChecksOfAJoinButChecksEachActorBeforeItsNextMessage`.

**Cost.** A fenced actor without messages stops a second later for each 2,000 activations of the cluster.
