# A starved host with slow handlers stays for over 15 s (open)

**Found** when a change to [redirects](bug-slow-redirect-is-unavailable.md) shifted the timing of `SlowHandlerTest.evictsAStarvedHostWhoseHandlersAreSlowToo`, which passes by 0.3 s with its seed.

With seeds 1 to 8, the first name is free after 6.7 to 21.6 s, and four exceed the limit of 15 s. On 0.4.0 it takes 13.8 to 17.8 s, and one exceeds it.

**Cause,** as far as it is known. The loop fails every progress report, so the delay is probably the time that is excused for its handlers of 3 s. Why that has grown since 0.4.0 was not traced.

**Tried.** Counting a turn as long from 400 ms if handlers have blocked it changed no seed. Letting no report of a blocked loop begin a row of reports changed one.

**Test.** `SlowHandlerTest.evictsAStarvedHostWithSlowHandlersUnderEachSeed`, an expected failure.
