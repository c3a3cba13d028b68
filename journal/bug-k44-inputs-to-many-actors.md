# K44: inputs to many actors ended a service's connection

**Finder.** Two independent, model-run tests of 0.4.0.

**How it showed.** A service that sent 250 inputs a second, each to another actor, lost its connection every few seconds, and some inputs were refused as `overloaded`.

**Causes.** Each new actor costs a `BEGIN` and a `CLOSE`, and the gateway allowed 200 such frames a second for any role. With 256 busy channels, the clients opened another, which the gateway refused.

**Fix.** A channel that the caller's request rate has admitted refunds its two frames, so that rate governs, and channels wait for it. This also helps the clients of 0.4.0. All four clients hold the inputs of a new actor until a channel is idle, within their window of 1,024 inputs and the inputs' lifetimes.

**Tests.** `ConnectionLimitsTest.countsTheFramesOfNewChannelsAgainstTheRequestRate`, and "holds the inputs of further actors until a channel is idle" in the conformance suite.

**Remains.** A watch or a subscription that is opened while 256 channels are busy is refused as `overloaded`, as before.
