# K86: a `flush` confirmed tells that no host had

**Finder.** An independent, model-run test of 0.4.0.

**How it showed.** A gateway that was cut off answered `ok`, and the host had 0 of 20 tells.

**Cause.** `TellBarrier` counted any outcome of its lookup as a confirmation.

**Fix.** Only `ok` and `not_found` confirm. After another outcome, each `flush` of that connection is `unknown`, because a later lookup proves nothing about the earlier tells. Every close with an unconfirmed tell has `internal_error` (4500) instead of `unavailable`.

**Test.** `TellDeliveryTest.confirmsNoTellWhileTheHostIsUnreachable`.

**Cost.** When a gateway loses its lease, a client with unconfirmed tells gets `internal_error`, and requests that the gateway has not read end as `unknown` instead of refused.

**Still open.** An independent, model-run test showed that a failed host's successor answers the lookup, which confirms tells that were lost with the host (`TellDeliveryTest.confirmsNoTellToAHostThatHasFailed`, an expected failure). A fix needs the member that each tell was sent to, which the gateway does not learn. None has been tried.
