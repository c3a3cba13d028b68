# `trace explain` took minutes for an actor with many activations

**Found by** an independent model-run test of the connectors and incident tools.

**Symptom.** After a split of 30 s under `available`, a durable actor had 1,570 activations, and the command printed nothing in 60 s.

**Cause.** For each caller, `ActorHistory` scanned all activations once for each activation.

**Fix.** It scans them once.

**Test.** `ActorHistoryTest`.

**Cost.** None.
