# With the Kubernetes manifest's heap, a deploy lost states within the sizing rule

**Found by** an independent model-run test of the operator's tools. Release 0.2.0 has it too.

**Symptom.** Three nodes held in-memory states of 28% of their heaps. `cluster restart` lost 951 of 5,408 sessions at the first node, with status 3.

**Cause.** The manifest gave 320 of 614 MiB to the young generation. A node refuses actors at three quarters of the rest, which was 36% of the heap.

**Fix.** The young generation has 128 MiB, so the limit is 59%. The sizing rule now names the space that counts, and a drained peer's share. Counting the young
generation as room was rejected on paper: once live objects overflow into it, each collection is a full one.

**Test.** `DeployedHeapTest`.

**Cost.** Young collections are up to 2.5 times as frequent with that manifest. Not timed.
