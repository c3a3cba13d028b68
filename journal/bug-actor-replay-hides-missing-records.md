# A replay of actors passed although their ring lacked a failure

Found by an independent model-run test of the incident tools, after the fix of F77.

**Symptom.** `replay --actor NAME --app JAR` printed PASS and "0 exceptions" for a period in which the actor had failed, if the actor ring
had wrapped past that activation or the disk stayed full until the collection.

**Cause.** The replay compared only neighbouring segments, so it saw nothing missing before the first or after the last. A torn file was
only a warning, as was a gap on a node whose remaining segments did not name the actor.

**Fix.** `ActorGapFinder` counts each gap and torn file in the period on any node, and a `--from` before the retained segments.
`MissingActivationFinder` reads the data segments at both ends of the actor ring, and names the starts, ends and failures that it lacks.
Each makes the verdict inconclusive.

**Test.** `ActorGapTest`. Both original cases end with status 4 on real nodes, and name the failure.
`ActorReplayTest.reproducesTheExceptionAfterTheRingHasWrapped` expected PASS although whole activations were deleted; it now expects that
only of the retained period.

**Cost.** The replay also reads each data segment's header, and at least the last data segment of each process; the time was not measured.
A gap on an unrelated node now gives status 4.

**Follow-up.** If all rings of a live node ended early, its own files showed no gap. `EarlyEndFinder` takes each process whose data ring ends without a stop, over 2 s before
`--to` or before the others' last segments begin. It aligns the recordings from 10 s before the first such end to 10 s after the last, and reports those that others still heard.
Recordings with a crash therefore take longer to replay, which was not measured. A collection of that node alone has no such evidence.
