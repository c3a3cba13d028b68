# A recovery and a forced drain discarded saves in doubt

**Found by** an independent, model-run test.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After `cluster recover --accept-store` on a standby, all actors of the surviving host had gone back | They were suspended at the acceptance, and ended 7 s later, when no save counted as in doubt | The [round of a refusal](bug-k13-drain-discards-saved-state.md) also runs without a lease. Its check is an urgent input, which reaches a suspended actor | `RetainedSavesTest.writesTheSavesOfSuspendedActorsBeforeTheAcceptance` |
| SIGTERM during a refusal dropped the saves of `Checkpoints` actors without `saveState`, with status 0 | Only a commanded drain looked at the doubt | A forced one reports each such actor as a loss, unless all hosts stop | `RetainedSaveStopTest.namesAnImmovableActorWhoseSaveAForcedDrainDrops` |

**Wrong guess.** The first fix made the acceptance wait until no actor was suspended. On real nodes that never ended: a recovered view awaits the store's token floor, and those actors ended only after the acceptance.

**Still open.** The forced drain reports these saves, and does not keep them (`keepsTheCheckpointsOfImmovableActorsInAForcedDrain`). A host that reaches neither the members nor the store during the acceptance loses its saves; `keepsTheSavesOfAHostThatIsCutOffDuringTheAcceptance` is the expected failure.
The limits of the round apply to suspended actors too.

**Cost.** A suspended actor's codec runs once in each round.
