# A busy store refused calls to a running actor after its anchor's restart

**Found by** an independent, model-run test, by reading.

**How it showed.** For 10 s after a failover, a first call to a durable name whose anchor had restarted was refused as `OVERLOADED`, although the actor ran on another host.

**Cause.** The anchor's host guesses that the name is free, and claims it. That start passed the store's limit, which answered the caller.

**Fix.** At that limit the host does not guess, so the call goes on to the name's primary.

**Test.** `BusyStoreTest.refusesNoCallToARunningActorOnTheGuessThatItWasLostWithItsAnchor`. **Cost.** One more hop for starts at the limit.
