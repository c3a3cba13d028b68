# K18: a former cluster that cannot reach the store answers with replaced states (open)

**Found by** an independent, model-run test.

**How it showed.** A second cluster took the store over with `--accept-store` while the first could not reach it. The first answered 30 of 30 reads with the replaced state.

**Cause.** A read makes no call to the store.

**Why it is open.** The first cluster has the same inputs in this run as in a plain outage, in which its actors must answer reads. Only a lease on the store for reads, which gives that promise up, or a message between
the two clusters, which share no key, separates the runs. Neither was built.
To refuse a takeover until each former node has noticed it would also refuse the usual one, of a cluster that is dead. So the command now says that the former nodes must be stopped (`StoreCommandTest`).

**Test.** `StoreAcceptanceTest.answersNoReadAfterATakeoverThatItCannotSee` is an expected failure.
