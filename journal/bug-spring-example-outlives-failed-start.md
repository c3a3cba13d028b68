# The Spring Boot example stayed a member after a failed start

**Found by** an independent model-run test of the connectors and incident tools.

**Symptom.** With the gateway's port in use, Spring closed its context, but the node joined and was shown as ready.

**Cause.** The node had started and was no bean yet, so nothing closed it.

**Fix.** The example closes the node if the gateway cannot start.

**Test.** `GameServerTest.closesTheNodeIfTheGatewayCannotStart`.

**Cost.** None.
