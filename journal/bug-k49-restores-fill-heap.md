# K49: restores of replicated actors skipped the heap check

**Found by** independent, model-run tests at the limits.

**How it showed.** Reads of 2,000 stopped replicated actors of 300 KB ended all three hosts with `OutOfMemoryError`, and their running actors were `STATE_LOST`.
The takeover of 80 states of 1.1 MB, which only the store had, ended both heirs.

**Cause.** `Effects` knew a restore by the effect's name and by its calling actor. A replicated actor's row is loaded by its node, under another name and without a caller.
The test's report assumed that `RestorePacer` at least covered those loads. It did not: the code compared the catalog's effect with `LOAD_ROW` by `equals`, and a batch effect has other codecs. The first attempt at the fix repeated that comparison.

**Fix.** A row's load is a restore, and names its activation in `Call.rowOwner`. It is paced, counts towards the next check of the heap, and is rejected while the heap is low. The actor then waits, or moves to a member with room, as a durable one does.
Two loads are never rejected, because they free memory: that of an actor whose copy is already in the heap, and that of one which has ended.

**Tests.** `LowHeapReplicaTest`. On real processes no host exits in either case, and the excess is refused.

**Cost.** While a check of the heap runs, loads of rows wait for it, as those of checkpoints do.
