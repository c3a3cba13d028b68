# A gateway's drain lost results and one-way messages (part of F63)

**Found by** an independent model-run test of the JavaScript client.

## Symptom

In a drain, a slow client got close code 1006 and 15 to 17 `unknown` calls. In a rolling restart, 12 to 16 `tell`s were neither handled nor refused.

## Cause

The gateway closed the socket 1 s after it had queued the close frame. The client's next input reset the connection, which discarded the unread output.
Frames after the close frame were ignored, and a `tell` has no id by which to miss its result.

## Fix

For a client that has filled its buffer, or still sends after the close frame, the gateway waits up to `gateway.request_timeout` for the close handshake.
Its last message counts the one-way messages that it has read, and the client reports the rest to `onRefused`. `moveNear` waits for a ping's result
before it closes, so that it discards no `tell` in flight.

## Test

`SlowClientTest.deliversTheResultsAndTheCloseCodeThatWaitBehindUpdates`, and "reports each one-way message that a closing gateway has not read" in the
client's tests. Both fail on the parent commit, and both original reproductions pass.

## Cost

A slow client that never answers delays the exit of its node by up to 10 s.

## Follow-up

An independent model-run test of this fix found that the ping passes a `tell` that awaits the authorization hook, which the closed session then discarded.
Such a message is now sent once it is granted: `AuthorizationTest.sendsAOneWayMessageWhoseClientLeavesBeforeTheGrant`.
It also found that a drain cut off a slow HTTP reply. The gateway now waits for those too: `SlowClientTest.completesAnHttpReplyThatIsUnreadAtADrain`.
