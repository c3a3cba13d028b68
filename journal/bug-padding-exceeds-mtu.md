# Padding made a link crawl on a path with a small MTU

**Found by** the seed search. In seed 73000004836, on an MTU of 1,280, requests ended as `unknown` during a deploy (S6).

**Cause.** The datagrams of a burst are padded to the full length. A burst of registry entries had segments of about 1,040 bytes, so all but the last were lost, and so were their padded
retransmissions. A probe is not padded, and delivered one segment per timeout, which earlier jitter had raised to 355 ms. Since the segments were short, the link never suspected their length.
Requests waited behind them for 3 s. That the schedule failed more often than on earlier builds was not bisected.

**Fix.** Retransmissions are not padded, and the loss of a segment that may have been padded starts the test of the path's length.

**Tests.** `LinkRecoveryTest.deliversABurstWhosePaddingExceedsThePathLimit`, and `scenarios/regressions/padded-burst-exceeds-mtu.yaml`, which failed 4 of 40 seeds and now none of 200.

**Cost.** A burst of retransmissions can need more system calls.
