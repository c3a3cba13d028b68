# `recordings collect` omitted one side of a split

**Found by** an independent model-run test of the connectors and incident tools.

**Symptom.** With a seed of each side, it reported "3 of 3 nodes" for a cluster of five, and lacked two nodes of the majority.

**Cause.** It took the members from the one seed with the highest view.

**Fix.** It adds the view of each seed that the members so far do not include.

**Test.** `CollectCommandTest.collectsTheMembersOfEachSeedsView`.

**Cost.** One more query for each such seed.
