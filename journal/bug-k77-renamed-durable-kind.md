# K77: a deploy that renamed a durable kind exited with 0, and every actor started blank

Found by an independent, model-run test.

**How it showed.** `wallet` became `purse`. `cluster restart` succeeded, and all balances read 0.

**Cause.** The command refused only if the peers shared no kind at all with the node, and compared only the kinds of the new release.

**Fix.** `RemovedKindCheck` stops at the first node that has lost a durable kind, unless `--remove-kind` names it. The printed rollback has that option
for each kind that the release has added (K125). The store is not searched for states: a node of 0.4.0 or a custom store could
not answer.

**Test.** The release `Renamed` in `BadReleaseTest`.

**Cost.** A deploy that removes a durable kind on purpose, or a full rollback of one that added it, needs the option.
