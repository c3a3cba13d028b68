# Under wire version 6, a late holder's older copy continued unannounced

**Found by** an independent, model-run test. Release 0.4.0 reports the loss, so it was a regression.

**How it showed.** A host crashed, and its holders stopped during an outage of the store. The lagging one answered the seal, missed the founding view, was evicted and joined later.
Up to 20 of 20 actors answered 11 after a confirmed 111, without `STATE_LOST`.

**Cause.** The current holder had seen the eviction, so it gave up its proof and lowered its reservation. The late one saw both in its first view, so its proof held, and its older copy won.
That is the mutant `DROP_UNPROVEN_COPY` of [the model](bug-k08-missed-change-of-members.md), which was closed only for wire version 7.

**Fix.** A `final_view` of wire version 6 is ignored. Only processes that kept their memory prove copies then, exactly as in release 0.4.0.

**A first fix,** 0a5b4b14, deleted the proof under version 6 altogether. A crash of one of two hosts then caused `STATE_LOST` before `cluster upgrade`, unlike in 0.4.0.
By reading, a survivor of 0.4.0 would also have proved its older copy beside a newer one that no longer competed.

**Open, by reading:** the same late join between survivors that kept their memory, under version 6 only. Release 0.4.0 has those rules, so no change of this release alone can close it.

**Rejected, by reading.** To require the founding view: then the current holder can be the late one. To keep an unproven reservation under the record's token: it would outrank a host's proven final state.

**Test.** `SurvivorProofTest.reportsALossUnderWireVersion6IfTheLaggingHolderJoinsLate`.

**Cost.** Until `cluster upgrade`, a state that only stopped survivors together could prove is reported as lost, as by release 0.4.0.
The S11 checker reports such a loss. The expected failure is `SurvivorProofTest.continuesAfterAStopOfAllNodesUnderWireVersion6`.
