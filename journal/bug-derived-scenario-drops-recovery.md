# A derived scenario never recovered

Found by an independent model-run test of the incident tools, after the fix of F75.

**Symptom.** An outage of 4 s, which `cluster recover` ended, reran without end in 5 of 5 seeds. Without the first control segments, a
scenario also began with `leave` faults that had not happened.

**Cause.** A node keeps the command until its lease has ended, but a scenario's `recover` acts only if the node's status asks for it at
that instant. The formation was dated from control rings alone, so without them each node but the first counted as a late joiner.

**Fix.** `RecoveryRepetition` repeats the fault each second for 10 s, or until the next outage, which it must not recover. Changing the
simulator's operator would have changed the stored regression schedules. `Formation` falls back on the starts in the data rings.

A recorded `cluster init` that founded nothing had another cause: one address had been retired, a scenario makes every node a seed, and no
cluster is founded while a seed is silent. A warning said so at first. A scenario now has `cluster.seeds`, and a derived one leaves out the nodes that were
down during a founding and were no seeds of its founder. The test records such a run and derives its scenario; as an expected failure it had run a fixed text.

**Test.** `DerivedRecoveryTest`. In the original case, 5 of 5 seeds recover.

**Cost.** None.
