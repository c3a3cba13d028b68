# A starved host with slow handlers stays for over 15 s (mostly fixed)

**Found** when a change to [redirects](bug-slow-redirect-is-unavailable.md) shifted the timing of `SlowHandlerTest.evictsAStarvedHostWhoseHandlersAreSlowToo`.

| Build | The first name is free after | Over 15 s |
|---|---|---|
| 0.4.0 | 13.8 to 17.8 s | 1 of 8 seeds |
| Before | 12.5 to 20.3 s | 9 of 12 |
| An excuse ends 7 s after the loop last caught up with its input | 6.7 to 16.1 s | 3 of 30 |
| And a member with a late data loop campaigns only after a whole lease without a leader | 6.7 to 15.8 s | 2 of 60 |

**Causes.** All time between two blocking turns paid off their debt, also if the loop was seconds behind with its input. So the starved loop earned a further excuse, whose report reset the count of its stall.
And the starved member took every leader for stale, and campaigned. The vouches for it then set its fence a whole lease after the view.

**Tried.** Counting a turn as long from 400 ms if handlers have blocked it changed no seed. Letting no report of a blocked loop begin a row of reports changed one.
An excuse of at most 5 s was not built: two new names with handlers of 4 s would get a healthy node evicted.

**Open.** If the starved member still leads, or campaigns before it has a verdict on itself, its polls go on drawing vouches.

**Tests.** `SlowHandlerTest.evictsAStarvedHostWithSlowHandlersUnderEachSeed`, and the expected failure `evictsAStarvedLeaderWithSlowHandlersUnderManySeeds`.

**Cost.** If the leader fails while every other voter's data loop is late, the election begins after a lease.
