# Players flickered offline in a rolling restart

**Finder.** An independent, model-run test. 0.4.0 has it too.

**How it showed.** Reconnects took at most 145 ms, but a friend saw 91 disappearances of 1 s in six restarts.

**Cause.** A stopping gateway's last report removed its players at once, and the next gateway reported them up to 250 ms later.

**Fix.** Before that report, the gateway reports those players under a new id with a lifetime of 0.75 s. No message changes.

**Test.** `PresenceTest.keepsAStoppingGatewaysPlayerListedForItsReconnect`.

**Cost.** A player who does not return from a drain is unlisted up to 1 s later, still within 2 s. One whose reconnect takes over 0.5 s can still flicker.

**Open.** The 0.75 s begin with the drain, but the `GOODBYE` waits for pending calls, so such a player flickers (`PresenceDrainTest`, an expected failure). No fix was tried: a draining node sends no later report, and a longer lifetime would exceed the 2 s.

**Rejected.** Delaying every removal: with the intervals of reports, actors and watches, that would exceed the 2 s.
