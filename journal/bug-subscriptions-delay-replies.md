# Many subscriptions on a slow link delayed replies and pings

**Finder.** An independent, model-run test of the fix for K41, which introduced it.

**How it showed.** With 100 subscriptions, events of 12 KB and 1 Mbit/s, 11 of 50 calls ended as `unknown`. At 384 kbit/s the client was shown offline.

**Cause.** Each blocked subscription could overdraw its share by a whole event, and all did so in the same round: 1.2 MB entered the socket's queue.

**Fix.** `EventAllowance` keeps one allowance for the connection, so a round adds at most 16 KiB and two events to a full socket. Subscriptions resume in the order of their last frame, and the first gets a reservation for one frame, so none starves. An unused reservation lasts up to a second.

**Test.** `EventAllowanceTest`, and `SlowLinkTest.queuesFewEventsOfManySubscriptionsForAFullSocket`, which bounds the gateway's own queue on a real socket. With an allowance for each subscription, that reaches 2.4 MB.

**Rejected.** Letting each share accumulate until it covers its event: with events of one size, all subscriptions reach that in the same round.
