# A kind named `session` made every seed a violation

Found by an independent model-run test of the incident tools.

**Symptom.** `search --app` reported a violation for each seed if the application had a kind named `session`.

**Cause.** The built-in workload has a kind of that name, so each simulated node failed at its start, which counts as a violation.

**Fix.** If the cluster does not form, the simulator compares the application's kinds with those of the workload. A common name is bad
input, with status 2, in `run`, `search` and `shrink`.

**Test.** `ApplicationIsolationTest.kindOfTheWorkloadIsBadInput`.

**Cost.** None.
