# Directories of an earlier cluster kept each other from joining (F4)

**Found by** an independent model-run test of membership.

**Symptom.** After a cluster was founded anew, two nodes returned together with their old directories. Neither joined, and both advised
`cluster recover`. Under `available` they served as a second cluster.

**Cause.** A node gave up its stored cluster only if that was silent, and each heard the other.

**Fix.** A process whose cluster has no quorum counts its seeds once one of them serves another cluster. If that has the majority, the process
recovers nothing and joins it after 10 s. Silent seeds count against the change, so one reused seed address cannot take over a cluster that is
down. It founds no side beside such a cluster in either case. A process asks its seeds at its start, because a complete old view would otherwise
recover before the first answer. A former member never changes its cluster, and now asks for a restart instead of advising `cluster recover`.

**Test.** The `joinsWith...` cases of `ReplacedSeedTest`, and `recoversNoClusterBesideTheOneOfItsSeeds`. On real processes both joined after 10.5 s.

**Cost.** Up to eight more datagrams at each start.
