# The test kit passed a test whose assertion failed in an effect handler

**Found by** an independent model-run test of the connectors and incident tools.

**Symptom.** A `FakeEffect` asserted that no order is charged twice. The assertion failed in 4 of 4 runs, and all passed.

**Cause.** Every `Throwable` of a handler became an unknown outcome, and the simulator never saw it.

**Fix.** The catalog shows each such failure to an observer, and a test's cluster fails on an `AssertionError`. Other exceptions remain the way to fake an outage.

**Test.** `FakeEffectTest`.

**Cost.** None.
