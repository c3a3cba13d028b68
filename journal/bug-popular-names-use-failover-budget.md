# Popular names use up the priority of a failover

`SlowMachineTest.restartsTheNamesThatAnOverloadedNodeInheritsWithinSixSeconds` found it when a change of the profiles' bytes gave its seed other shards:
three names were still refused 6 s after three nodes had crashed.

Every name whose primary has been removed gets priority ten times a second, also one that runs elsewhere and answers. Nine such names on the
overloaded node took all 77 calls a second that one caller may add, so the names that had to restart passed only at the admit share.

A name's interval is now the time since the fence, and at least 100 ms. With the test's schedule, all 13 seeds of 16 that meet its precondition
have every name back by 4.75 s. The cost is one map entry for each name with priority, until the next view after the failover.
