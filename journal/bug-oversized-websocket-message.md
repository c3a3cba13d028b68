# An oversized message ended the next call as unknown

**Found by** an independent model-run test. A request above `gateway.max_request_size` and the call after it were `unknown`, for up to 3.7 s.

**Cause.** After an oversized frame, Netty's decoder discards all input. The gateway sent its close frame and waited for the client's, which it could
no longer read, while the client waited for the end of the socket.

**Fix.** The result of `hello` names the limit, and the JavaScript client refuses such a message itself as `too_large`, so its connection stays. For
other clients the gateway shuts down its output after the close frame. Closing at once would reset the socket, and discard unread results.

**Test.** "refuses an oversized message or NaN itself" in `client.test.js`, and `WebSocketTest.endsItsOutputAfterAnOversizedFrameWithoutClosingItsInput`.

**Cost.** The client encodes a message twice if it is longer than a third of the limit.
