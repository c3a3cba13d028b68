# K86: a `flush` confirmed tells that no host had

**Finder.** An independent, model-run test of 0.4.0.

**How it showed.** A gateway that was cut off answered `ok`, and the host had 0 of 20 tells.

**Cause.** `TellBarrier` counted any outcome of its lookup as a confirmation.

**Fix.** Only `ok` and `not_found` confirm. After another outcome, each `flush` of that connection is `unknown`, because a later lookup proves nothing about the earlier tells. Every close with an unconfirmed tell has `internal_error` (4500) instead of `unavailable`.

**Test.** `TellDeliveryTest.confirmsNoTellWhileTheHostIsUnreachable`.

**Cost.** When a gateway loses its lease, a client with unconfirmed tells gets `internal_error`, and requests that the gateway has not read end as `unknown` instead of refused.

## A failed host's successor

**Finder.** An independent, model-run test of the fix above.

**Cause.** After a failover, the successor answers the lookup, which confirmed tells that had been sent to the failed host.

**Fix.** The router already keeps each one-way message until its member has answered a `SYNC`. `OutputLog` now records, for each shard, when such a message of the node was given up: its member was removed, later messages went around that member, or it was dropped after a bounce. The gateway remembers the id of its first unconfirmed tell to each actor, and asks the router when the lookup has been answered. A member that announces its leave gets a `SYNC` first, so a drain loses no confirmation.

**Tests.** `TellDeliveryTest.confirmsNoTellToAHostThatHasFailed`, which was an expected failure, `confirmsATellToAHostThatHasDrainedSince`, and `OneWayLossTest`.

**Cost.** A tell that a host had, but had not confirmed when it failed (up to about 8 s), makes the `flush` `unknown`. So does the loss of another tell from that gateway to the same one of the 16,384 shards. No message format changes.

**Rejected.** Taking any eviction since the first tell as a loss: one crash would make every long-lived connection of the cluster end as `internal_error`.

## A `close` that crosses a drain's `GOODBYE`

**Cause.** A drain must end as `unavailable`, [which refuses the unread requests](bug-old-failover-spoils-drain.md). A client that had just sent `LEAVE` took that as the confirmation of its tells.

**Fix.** The new frame `UNCONFIRMED` precedes such a `GOODBYE`. All four clients report it as `internal_error`, whether or not they are closing, because the next connection knows nothing of these tells.

**Tests.** `TellDeliveryTest.endsADrainAsUnavailableAfterAnEarlierHostFailure`, and the conformance rule "reports unconfirmed tells if its close crosses a drain".

**Cost.** One more frame type. Clients of 0.4.0 ignore it, and so still miss this loss.
