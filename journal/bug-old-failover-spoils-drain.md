# An old host crash made a drain end calls as `unknown`

**Finder.** An independent, model-run test of the fix for K86, which introduced it.

**How it showed.** Ten clients told an actor whose host was then killed. 15 s later their gateway drained with `internal_error`, and 11 to 20 calls to a healthy actor ended as `unknown`.

**Cause.** The status of a close answered two questions: whether the unread requests are refused, and whether every tell arrived. A possible loss never expires, so it replaced `unavailable` in any later drain.

**Fix.** In a planned stop of the gateway, only a lookup that gets no answer during that stop makes the status `internal_error`. An earlier loss is named in the `GOODBYE`'s message. A client that asks still learns of it: `flush` is `unknown`, and `LEAVE`, which leaves no request unread, ends as `internal_error`.

**Test.** `TellDeliveryTest.endsADrainAsUnavailableAfterAnEarlierHostFailure`.

**Cost.** As in 0.4.0, a drain's status does not reveal that a crash has lost tells. A binary client learns it from [`UNCONFIRMED`](bug-k86-flush-confirms-undelivered-tells.md), and a JSON client only from `flush`.

**Rejected.** Refusing the unread requests one by one: a client sends until it reads the `GOODBYE`, so some are always under way. Expiring the loss: a late `flush` would confirm lost tells.
