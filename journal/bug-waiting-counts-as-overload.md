# A pause, a hold or a store stall dropped one-way messages (F59)

**Found by** independent model-run tests of the clients' history and of the actor runtime. Pauses of 1.5 s made an actor that was 20% busy drop up to
1,920 of 11,190 messages as `OVERLOADED`. So did a drain's hold, a stall of the store, and one stop after such a stall.

**Cause.** `Admission` and `DepartureBuffers.trimBacklog` judged a backlog by its age and length, which any wait raises.

**Fix.** Both also need a `BacklogTrend` that says overload. It samples the backlog only after the actor could run, so a wait of any length raises
one or two samples, and an overload three. Resetting the age would not do, because a long stall leaves seconds of work.

**Tests.** `BacklogTest`, which also checks that a real overload is still cut.

**Cost.** An overload by one-way messages is cut up to `actor.max_mailbox_delay` later, and requests are refused while an actor works off a backlog.
The limits in bytes are unchanged.
