# A longer path counts as a queue

**Found by** an independent, model-run test. When all round trips rose by 100 ms at once, about 40% of the requests were refused as `overloaded` for 3 to 6 s.

**Cause.** The network's share took any delay above twice the base for a queue, until it had outlasted 2 s of shedding.

**Fix.** The queue of an overload grows until it loses datagrams. `DelayStep` therefore subtracts a delay that appears at once, while nothing is shed and no peer reports a gap. Growth on top of it counts, and the first shedding or gap makes all of it count.

**Not built.** Resetting the base once a halved share has not shortened the delay would still refuse requests.

**Test.** `NetworkOverloadTest.refusesNothingWhenAllPathsBecomeLonger`. With a round trip that rises from 2 to 202 ms, 0.2% of the requests of 12 runs fail, against 14%.

**Limits.** Sparse traffic measures the step's two halves late, so a few of those runs still refuse requests, 2.1% at most. A step on a lossy network sheds as before.

**Cost.** An overload whose queue grows by 25 ms between two measurements is noticed about one round trip and 50 ms of queue later.
