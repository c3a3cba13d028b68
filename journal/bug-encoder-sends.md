# A caller got the bytes of another message

**Found by** an independent model-run test, also in release 0.3.0.

**Cause.** An executor has one buffer for encoding. A `Codec.encode` that called `tell` cleared it, and the outer reply left with the inner message's bytes.

**Fix.** The inner call throws, so the outer value is refused as `MALFORMED` unless its encoder catches that. A second buffer was rejected: the inner
message would overtake the outer one.

**Test.** `ApplicationFailureTest.sendsNoOtherMessagesBytesIfAnEncoderSends`.
