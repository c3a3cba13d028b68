# A slow host is reported as unavailable

**Found** by the first fleet run with [direct sends](direct-sends.md): 16 of 36 million requests ended `unavailable` without a fault, which violates P5. No reply took over 1.2 s, and no move over 0.5 s.

**Cause.** A direct link stalls after 200 ms. If the gate then refused a request, for a low share or an exhausted retry budget, the reason was `unavailable`. Streams through routers stall later, and need no budget.
The fleet's reports do not name the refusing code, so the cause was confirmed only in the simulator: a pause of 0.9 s among 128 members gave 328 such refusals.

**Fix.** The reason is `overloaded` until the member has been silent for 1.2 s or is marked dead. The gate refuses the same requests as before.

**Open.** A later run with faults, also without this fix, had 3,652 violations of P5 around moves off a machine that lost over half of its time. This cause may explain only some of them.
A request is also `unavailable` if it spends too much of its timeout in a move's buffer, in a link, or waiting for a redirect. [Those reasons have changed since](bug-slow-redirect-is-unavailable.md).

**Test.** `RouterThresholdTest.reportsNoHostAsUnavailableForAShortPauseBehindDirectLinks`.
