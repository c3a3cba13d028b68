# K56: slow handlers on the other hosts get the healthy one evicted

**Found by** an independent, model-run test. With both timeouts at 20 s, handlers of 9 s on two of three hosts had the third evicted for its data port.

**Cause.** The reports that excuse a blocked loop also renewed its last test of the data port. So the blocked hosts claimed a quorum, and the healthy one alone had none.

**Fix.** Such a report is now `ReportBlockedLoop`, which withdraws the result. That alone leaves a blocked host's other cores, and gateways, reporting more than the healthy host.
So `MemberComparison` also blames a member only while the voters with a current result are a quorum. No message changes, but a blocked member of 0.4.0 still claims its quorum.

**Test.** `BlockedQuorumTest`; five of its nine cases failed before.

**Cost.** A blocked data port is not evicted while a quorum's loops are blocked too.
