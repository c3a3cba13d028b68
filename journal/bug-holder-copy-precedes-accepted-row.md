# After `store accept`, an older copy replaced saves that the database had

**Found by** the search, as seed 46 of `accounts.yaml` with 2 to 5 nodes, shrunk to [holder-copy-precedes-accepted-row](../scenarios/regressions/holder-copy-precedes-accepted-row.yaml).

**How it showed.** Two holders stopped at their timeouts. Their host ran on, and confirmed further `persist` calls by complete rows, all of which reached the standby. A recovery began during the store's outage.
After the acceptance, actors continued from the holders' older copies, some without `onStateLoss`.

**Cause.** If an acceptance follows an activation's start, `OriginCheck.findLoss` takes a proven copy for newer than a complete row with the same token. The survivors' proof shows that only for an open row:
a host with a complete row confirms without its holders, and has no state of its own to outrank their copies.

**Fix.** A holder's retained copy (`Origin.mayPrecedeRow`) no longer wins that tie. Nothing orders the two, so the row's state is kept and the loss is announced. The host's own state still wins.

**Test.** The schedule, which failed for 4 of 8 seeds without the fix, and for none with it.

**Cost.** Such an actor is `STATE_LOST` although its row may be intact. If the copy was the newer one, its changes are among those that the acceptance gives up.

**Not excluded, by reading.** An heir's copy still wins the tie. It can trail a complete row only by the records that were under way when its host failed.
