# The Java client stayed on an address whose gateway was not ready

**Finder.** An independent, model-run test of the fix of [K42](bug-k42-clients-do-not-reconnect.md).

**How it showed.** A host name had two gateways. The client's one was cut off from its cluster, and the client never tried the other, which was ready.

**Cause.** `JdkSocket` kept an address at the WebSocket upgrade, which a gateway that is not ready accepts too.

**Fix.** It keeps the address at the `WELCOME`.

**Tests.** `HostAddressesTest.keepsAnAddressOnlyAfterAWelcome` and `ClientCoreTest.notesAWelcomeButNoUpgrade`.

**Cost.** None.
