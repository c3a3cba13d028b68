# A survivor without the kind proved an outdated copy

**Found by** a second, model-run reading of [the survivors' proof](bug-survivors-counted-as-failed.md).

**How it showed.** A host crashes, and all other nodes stop before any holder is demoted. The only holder with the last confirmed change restarts with a release that lacks the kind,
but has another replicated one. The actor continued from the other holder's older copy, and was told of no loss.

**Cause.** That process reported its `final_view`, so it counted as a survivor, although it reserves no copy of a kind that it cannot host.

**Fix.** A process reports no final view if it has a record of a kind that it hosted in that view and no longer replicates. It then counts as failed.

**Cost.** If several such processes restart, the unproven states of their other kinds are reported as lost too.

**Tests.** `SurvivorProofTest.reportsALossIfTheCurrentHolderRestartsWithoutTheKind`. The same reading led to `keepsTheNewerCopyWhileTheHostsProvenStateAwaitsTheStore`,
which shows that [a dropped copy](bug-copy-dropped-for-unwritten-final-state.md) could let an outdated one continue unreported. `models/survivors.pml` covers neither, since it has no steps after the recovery.
