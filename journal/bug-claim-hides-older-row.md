# A claim hid that an accepted row was older than a copy

**Found by** an independent, model-run test, by reading. It was a gap in [K72's fix](bug-k72-accepted-row-replaces-copy.md).

**How it showed.** In the simulator, a standby with complete rows of 10 coins is accepted, and the nodes have copies of 15. Saves fail while loads succeed, and the nodes stop or crash.
All 60 actors then had 10, and no loss was announced.

**Causes.** The only evidence that the row is older is its claim, which the load replaced before the loss was written. And a stop after the acceptance recorded the new epoch, so the next process did not compare the claim at all.

**Fix.** Such a row is first read under the copy's token minus one, which keeps it older. The write that opens it is then the activation's claim, and the other holder keeps its copy until then.
A process that has seen an acceptance, or has started a state from before one, marks its final states like one that refused the database.

**Test.** `UnwrittenLossTest`, with a crash after none, one or two stops.

**Wrong guess.** To repeat the row's own claim: its claim id is random, and no load returns it. The tokens of one name are at least the number of slots apart, so the token before the copy's is free.

**Cost.** One more load for each row that is older than its copy after an acceptance, and for each final state of such a process. No format changes.
K72's limit stays: a complete row with the copy's own claim wins against an activation that starts after the acceptance.
