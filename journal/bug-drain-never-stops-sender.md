# A drain never moved an actor whose messages kept needing redirects

**Found by** an independent model-run test with recorded client histories. With 20 ms of delay, an actor that sent to a new name each
millisecond was never stopped. The node exited at `node.drain_timeout`, and the state was lost.

**Cause.** A move first waits for the actor's earlier output. That wait also counted the held messages that the running actor had sent
since, of which there were always some.

**Fix.** `OutputLog` counts those apart.

**Test.** `DrainStateTest.movesAnActorWhoseMessagesAlwaysAwaitARedirect`, which fails without the fix. **Cost.** None.
