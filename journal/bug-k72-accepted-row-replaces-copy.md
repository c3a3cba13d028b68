# K72: an accepted complete row replaced intact copies without an announcement

**Found by** an independent, model-run test.

**How it showed.** A standby lacked the opening of the rows. A host restarted, or all stopped, before `store accept`. Every replicated actor went back, and neither `onStateLoss` nor `cluster lost` said so.

**Cause.** Any complete row won against a copy that had to ask the store.

**Fix.** While saves are in doubt, and in a process that has seen an acceptance, `OriginCheck` reads the row's claim before the load replaces it. A later activation's claim still wins.
Otherwise a differing row is opened, which announces a loss, if its claim is older than the copy or the acceptance fell into the wait. The newest state is then the copy's.

It was decided with [K15](bug-k15-final-states-after-restore.md): for a final state from before the acceptance, the newest state is the row's, because the operator may have restored a backup. So a restore has one point in time, and no actor goes back silently.

**Rejected on paper.** Continuing from the copy without a loss: the database may lack a later activation too. Reading the claim before every load: it doubles the calls of each recovery.

**Tests.** `FinalStateAcceptanceTest.keepsASurvivingCopyThatIsNewerThanTheAcceptedRow` and `replacesNoFinalStateUnannounced`, and the mutant `ACCEPTED_ROW_WINS` of `models/ledger.pml`.

**Cost.** One more load for each such start. After a restore, `cluster lost` also lists the actors that ran only at the stop.

**Limit.** A complete row with the copy's own claim still wins if the copy's activation starts only after the acceptance, since it may as well be newer.
