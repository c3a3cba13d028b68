# An embedded node encoded a message after the call had returned

**Found by** an independent model-run test of the clients. A thread that reused a list got `Ok` for a later call's content in 999 of
1,000 calls.

**Cause.** `KinetraNode.ask` and `tell` passed the object to the data loop.

**Fix.** They encode on the calling thread (`EncodedMessage`). A codec's exception is still reported on the data loop, and gives `MALFORMED`.

**Test.** `KinetraNodeTest.encodesAMessageBeforeTheCallReturns`.

**Cost.** A copy of the bytes and a few small objects for each call. A hand-written codec now runs on the callers' threads too.
