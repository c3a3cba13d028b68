# A stalled store made requests fail as `OVERLOADED`

**Found by** an independent model-run test of the clients' record. While the database was frozen, the requests that reached a restoring actor 0.5 to 0.9 s after the first were refused as
`OVERLOADED`, without the store's error.

**Cause.** The actor holds its messages for 0.9 s before it refuses them itself, but `Admission` refused from half of `actor.max_mailbox_delay`.

**Fix.** While an actor holds its messages, the limit is the full delay, except for requests with a shorter timeout than that.

**Test.** `DurableActorTest.refusesNoRequestAsOverloadedWhileItWaitsForTheStore`.

**Cost.** During a hold that outlasts the request timeout, the requests of another half second are admitted and end as `unknown`.
