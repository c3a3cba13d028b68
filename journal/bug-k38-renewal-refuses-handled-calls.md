# A failed token renewal reported handled calls as refused (K38)

**Found by** an independent, model-run test.

## Symptom

A client renewed its token at a gateway that lacked the issuer's keys. Five pending calls ended as `refused`, which means safe to repeat, and were in the saved state.

## Cause

A client takes `GOODBYE unavailable`, or the close code 4503, as the refusal of all pending requests. Only a drain waited for their results first.
The renewal's refusal had that reason too, and was sent at once.

## Fix

Each close with a reason passes `WebSocketConnection.sendClose`, which now turns `unavailable` into an orderly leave while a request is pending.
The renewal itself no longer ends the connection ([K43](bug-k43-valid-tokens-refused.md)).

The other ends were read, and were right. A stopped node uses `internal_error` while a request is pending. Every other reason, and a socket's end, make requests
`unknown`. A closed input channel names the first input that never left the gateway.

## Test

`IssuerTokenTest.answersAPendingCallWhenARenewalLacksTheIssuersKeys`, which fails on the parent commit.

## Cost

None.
