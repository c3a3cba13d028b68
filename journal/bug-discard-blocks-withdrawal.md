# A move's discard record and the change to the store waited for each other

**Found by** the fault search: seed 9700000063 of `replicated` with `--nodes 3..9`, as a violation of S6. The rule is as old as replication.

**How it showed.** A drain failed at its timeout "with unfinished effects, writes or copies", although its node had no actor left. The host then kept a pair without holders.

**Cause.** Its only holder was removed before it had confirmed the discard record of a move, and no other was available. The change to the store waited until no move was pending, and the move for a confirmation.

**Fix.** A move whose successor has copies no longer delays that change, if the pair has lost a holder. No heir continues from such a pair's copies, and the empty pair then confirms the record.

**Test.** `scenarios/regressions/discard-without-holders.yaml`, which depends on its timing: it failed on the build that found it, and passed there with only this fix.

**Cost.** None.
