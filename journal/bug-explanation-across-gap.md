# An explanation invented two owners across a gap

Found by an independent model-run test of the incident tools.

**Symptom.** After two collections whose periods did not meet, `trace explain` reported a violation of S1, a lease's expiry and a join in a
run without faults.

**Cause.** The history kept an activation and a lease open through the gap, and read the snapshot after it as changes.

**Fix.** An activation without an event after its host's gap has the ending `unknown`. No lease expires in a gap, and the snapshot reads
"is a member". That alone would hide a real overlap after the gap, so the replay marks the activations in the next data segment's snapshot
as still running. An activation without a recorded stop also no longer counts as running in its process's last, possibly
unflushed second, where its stop may have been lost.

**Test.** `GapExplanationTest`.

**Cost.** One more trace event for each activation and gap. After a gap in the control ring alone, activations are confirmed only when the
next data segment begins.
