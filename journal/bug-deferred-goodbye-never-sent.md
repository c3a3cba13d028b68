# No `GOODBYE` followed a last update that took over 10 s

**Finder.** An independent, model-run test.

**How it showed.** On 512 kbit/s, a client watched a state of 500 KB whose actor stopped just before a drain. The socket ended with the code 1006, 31 calls were `unknown`, and as many tells were lost unreported.

**Cause.** At `gateway.request_timeout`, the gateway closed the socket while the `GOODBYE` still waited for the update.

**Fix.** It then drops the rest of the update, writes the close, and gives the client half of that timeout again to read it.

**Test.** `SlowLinkTest.sendsItsGoodbyeIfALastUpdateOutlastsTheTimeout`.

**Cost.** Such a client can delay its gateway's exit by 15 s instead of 10 s. One that cannot read the socket's buffers within the further 5 s still misses the `GOODBYE`.
