# K90: a drain ended inputs as `unknown`

**Finder.** An independent, model-run test of 0.4.0.

**How it showed.** 2 to 6 of 20 players got `unknown` for their first input after a `deleteState`, while their gateway drained.

**Cause.** The gateway closed without waiting for relayed inputs, and did not say which it had never relayed. The next gateway found no session, so all that the client had sent were in doubt.

**Fix.** Before an orderly close, `InputHandover` waits up to 0.5 s for the relayed inputs. It then sends `CLOSED` with `session_ended` and the first unapplied sequence, which the released clients understand. The actor reuses the stream's session if it still has it.

**Test.** `InputTest.tellsALeavingClientWhichInputsNoActorHasHad`.

**Cost.** A drain or a move delays the next input by that wait, and by one round trip for the session.
