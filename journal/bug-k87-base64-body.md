# K87: a Base64 body was not decoded

**Finder.** An independent, model-run test of 0.4.0.

**How it showed.** A binary method got the six characters of `"CJYB"` instead of three bytes.

**Cause.** `Payload.copyBytes` returned the raw range in every protocol.

**Fix.** The JSON protocol decodes a Base64 string and refuses anything else. HTTP decodes a body in quotes, unless its type is `application/octet-stream`, `application/protobuf` or `application/x-protobuf`.

**Test.** `BinaryProtocolTest.decodesARoutesOwnBytesFromBase64InJson`.

**Cost.** A raw HTTP body that begins and ends with a quote needs one of those types. A binary method no longer gets JSON text over the JSON protocol.

**Rejected.** Requiring the type for every raw body. It broke an existing test, and so would break programs that follow the Javadoc of `addBinaryMethod`.

**A later find.** An independent, model-run test showed that whitespace or a BOM before the quote prevented the decoding. A body of type `application/json` may now begin with them; the same test covers it. In other types they may be data: a Protobuf message often begins with 0x0A.
