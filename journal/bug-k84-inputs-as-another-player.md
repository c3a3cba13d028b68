# K84: waiting messages were applied as another player

**Finder.** An independent, model-run test of 0.4.0.

**How it showed.** Ann's offline inputs and a call were saved as Bob's, after the token function had returned his token.

**Cause.** No client compared `WELCOME.caller` with the previous one.

**Fix.** All four clients store the first caller. For another one they stop as `unauthenticated` before they resume anything.

**Test.** The conformance rule "stops instead of continuing as another caller".

**Cost.** A program that changes its player must create a new client. A client that has never connected has no caller to compare, and the released clients stay affected.
