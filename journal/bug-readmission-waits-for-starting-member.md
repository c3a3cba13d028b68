# An evicted node stayed out while another member was starting

**Found by** an independent model-run test of the core on real processes. It was a regression of the fix for half of a cluster with blocked data ports
([bug-blocked-data-port.md](bug-blocked-data-port.md)).

**Symptom.** A fourth node joined three and was overloaded by its first actors. Another node was evicted for a data port fault that ended at once, and did
not return while the overload lasted (P5).

**Cause.** The leader defers a node that it has evicted as impaired while its admission would make the starting members half of the view. That assumed that every
starting member soon gets its shards or is evicted. An overloaded one does neither.

**Fix.** The deferral ends twice `view.eviction_timeout` and 4 s after it began, 9 s by default. A starting member with a blocked data port is evicted within that time.

**Test.** `NodeImpairmentTest.readmitsAnImpairedNodeBesideAMemberThatStaysStarting`.

**Cost.** After the timeout, both starting members get all their shards at once, as they did before the deferral existed.
