# A redirect dropped accepted messages

**Found by** an independent model-run test of the clients' history. A sender that obeyed `tell`'s backpressure lost 222 of 3,000 messages of 16 KiB
to an idle actor.

**Cause.** New and bounced messages shared `routing.max_held_size`. New ones filled it before the older ones, which cannot be refused any more,
came back.

**Fix.** Bounced messages may exceed that limit by what the links can hold.

**Test.** `BacklogTest.dropsNoAcceptedMessageOfARedirectThatFillsTheHeldLimit`.

**Cost.** That much more memory during a route change, at worst.
