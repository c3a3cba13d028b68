# Fixes that are written but not merged

[The patch](unmerged-checkpoint-fixes.patch) applies to 0172e02b. It conflicts with later changes in `Effects` and `CheckpointSession`, and has had neither
a seed search on the present code nor an independent test. Its tests are on main, as expected failures. Independent model-run tests found all of these bugs.

| Bug | Cause | Test |
|---|---|---|
| A deploy from `Checkpoints` to `DurableActor` turned 30 of 30 balances from 500 into 1 | The two releases declare different contracts, and a durable actor writes any moved bytes | `CheckpointReleasesTest` |
| `Codecs.LONG` misread and destroyed 10 of 10 stored records | The scalar codecs have no schema in the store | The same |
| 30 of 30 actors lost appended components that an old release had only restored | Those components do not move, and only an old release's save arms the guard of the first save | The same |
| 30 of 30 intact moved states failed at their first save | That guard does not know that the components have moved | The same |
| An old release cannot read a durable state that it must not replace | The restore calls `checkRewritable` | The same |
| F59: a pause, a hold or a restart drops one-way messages | Waiting time counts as overload | `BacklogTest` |
| A redirect dropped 222 of 3,000 accepted messages | Newer messages fill the held limit before older ones bounce | `BacklogTest` |
| F50: a restored state is held twice, and restores exhaust the heap | The extraction keeps a copy, and a batch is not bounded by its results | `StateRewriterTest`, `DurableStartTest` |
| 12 of 12 restarted actors that were created in a store outage never started | `create` is answered before the wake-up is durable | `DurableStartTest` |
| A move loses changes of a state just below the size limit | The first save after a move is larger than a save | `DurableStopTest` |

Whether the patch mends every row has not been confirmed.

[Seed 65000005750](seed-65000005750.yaml) is unrelated. It breaks S6 in 2 of 20 seeds, also with 0.2.0, and its cause is not known.
