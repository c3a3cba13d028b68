# K8: intact states were reported lost after a stop or a drain

**Found by** independent, model-run tests. The third row was a known issue.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `cluster drain` ran while the machine with the quorum crashed, and all 200 actors were `STATE_LOST` | The recovery listed the draining node as a survivor. It had no suspended actor, and exited, so the proof waited for it in vain | A sealed host joins before it exits, and so does an evicted one with states. A survivor that then leaves does not end the proof | `RetainedStateTest.continuesAfterADrainBesideTheCrashOfTheZoneWithTheQuorum` |
| Two of three hosts got SIGTERM in an outage, and the third reported all states as lost | The recovery counted two failed machines | The third host has demoted its stopping holders ([K6](bug-k06-graceful-stop.md)), so its states are proven by themselves | `RetainedStateTest.continuesAfterTwoOfThreeHostsStopWithoutTheStore` |
| The survivor of two hosts was stopped without a quorum | Only a running process counted as a survivor | A stop also writes `final_view`. The next process deletes that file, reports the view as remembered, and applies the survivors' proof to its final states | `FinalStateTest.reportsNoLossAfterAStopWithoutAQuorum`, which was an expected failure |
| A node without states stopped beside a crash, or all stopped at a short timeout (found by the search) | The view was stored only with a state, so such a node counted as failed | It writes `final_view` alone | `scenarios/regressions/empty-node*`, `DataDirectoryTest.keepsTheFinalViewOfAMemberWithoutStates` |

The view counts only with all of its states, at the same address, and if it is the one in `hint`. It is deleted before the process joins, because that process may then hold newer copies and crash
(the mutant `KEEP_FINAL_VIEW` of `models/survivors.pml`).

**Later fixes** cover [late survivors and copies that say *discard*](bug-survivors-counted-as-failed.md), and [a missed change of members](bug-k08-missed-change-of-members.md).

**Cost.** A stopping host that a recovery seals exits later, at the latest at `node.drain_timeout`.
