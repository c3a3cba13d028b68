# A replay across `cluster init --token-floor` reported a false S1 violation

**Found by** a review of the checker's excuses, which had left it open.

**Symptom.** "another node installed" a view with the same number, although every disk had been lost and a new cluster was founded.

**Cause.** A trace has no cluster ids, so the checker took only a repeated view number 1 for a founding. With a floor, the first view has a higher number, which the old cluster may have used.

**Fix.** A first view also counts as a founding if its installer and all its members started with empty disks, since a recovery needs a stored view. Its number need not be
in the trace, only at most the latest. The verdict is inconclusive, as for any founding.

**Test.** `DerivedRecoveryTest.foundingWithATokenFloorIsNoViolation`. `ReplayStrictnessTest` still rejects a recovery that repeats a number.

**Cost.** None.
