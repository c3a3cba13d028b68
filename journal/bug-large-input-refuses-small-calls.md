# A node that large messages overload refuses its small calls to other hosts

**Found by** an independent, model-run test with messages of 4 MB.

**Cause.** `AdmissionGate` applied the node's own share to all of its requests, although only those with large replies were its load.

**Fix.** While messages of over 64 KiB are most of the input, that share spares small requests to a peer that has answered during the overload, and has announced no such message for 10 s.

**Test.** `LargeReplyOverloadTest.admitsSmallCallsToOtherHostsWhileLargeRepliesOverloadTheCaller`. With loops 8 to 18 times slower, 34 to 220 of its 400 small calls were refused before, and now 0 to 4.

**Limits.** A peer with both kinds of replies keeps the node's share. In the same ten runs, 27 to 127 of the 400 large calls ended as `unknown` before (mean 59), and 20 to 98 afterwards (mean 68).
They are admitted before the share has fallen, as in `StolenTimeTest`.
