# Successive moves ended requests as `unknown` (seed 65000005750, partly fixed)

**Found by** the seed search: nodes drain every 536 ms under 79 ms of jitter, with routers on. Traces of failing seeds show two causes.

**A request's timeout began anew at each host.** A moving actor's host refuses a request after half of its timeout. But neither a request that its caller sent again nor one that moved with its actor
said how long it had waited. One waited 0.8 s for a redirect, and then 1 s in the next move.

Both now carry the rest of their timeout, and a flag says that it is the rest of the default one.  A node of 0.2.0 ignores the flag.

**A router that left took replies with it.** A stream asked once what had been lost. In the traced runs, replies that waited for such a loss came over 0.8 s late; that the question or its answer was lost too,
at a hop without the new view, is inferred. After a planned leave, a stream now asks three times, 150 ms apart.

| Build | Consecutive seeds that fail S6 |
|---|---|
| Before | 3 of 60 |
| The rest of the timeout is passed on, and each host may use half of that | 4 of 100 |
| All waits share one half | 3 of 150 |
| And three probes after a leave | 1 of 300 |

The last two rows also had callers send a request again only within the first half of its timeout. That was undone: beside a slow handler, it refused every redirected call (P4) in 4 of 8 seeds of another schedule.
The rate without it was not measured.

**Tests.** `RouterTest.passesOnTheRestOfTheTimeoutWithARedirect`. 

**Cost.** A redirected request is refused sooner in a move. Two more probes for each stream with unacknowledged messages after a leave.
