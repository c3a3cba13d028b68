# The probe of a moved state allocated gigabytes

**Found by** an independent model-run test of the operator's tools.

**Symptom.** An idle node had over 1 GiB resident, against 157 MiB in 0.2.0, if a kind's `restoreState` allocated an array by a length prefix.

**Cause.** `StateLayout` set each byte of an invented prefix to the versions 1 to 32. In the first byte of a length, that asked for 8.25 GiB in all.

**Fix.** An invented prefix has at most 2 bytes. Telling a length from a version by the actor's exception would have been a guess.

**Test.** `StateLayoutTest.inventsNoLargeLength`.

**Cost.** If a new actor saves no state and its prefix is longer, a release with a conflicting type is admitted, as in 0.2.0. Its host then refuses each such actor and keeps its state, if
`restoreState` decodes it.
