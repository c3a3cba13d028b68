# After a device's sleep, clients got long-expired inputs applied (K39)

**Found by** an independent, model-run test, with emulated clocks.

## Symptom

An input with a lifetime of 1 s was applied after a suspension of 20 s, from the JavaScript, C# and Java clients.

## Cause

Their monotonic clocks stop during a suspension, and the next `PONG` mapped the old expiry into the future. A waiting call outlived its timeout in the same way.

## Fix

Those runtimes have no clock that counts a suspension, so a `DeviceClock` adds each step of 250 ms or more by which the wall clock outruns the monotonic one.
Lifetimes and timeouts use it. The C++ client already used `CLOCK_BOOTTIME`, and now uses Darwin's `CLOCK_MONOTONIC` there; that branch has not been compiled or run.

The first design also sent that clock in `PONG`, on the guess that a false step could only expire inputs early. It can make them late: the gateway keeps its highest
offset for up to a minute, so after a wall clock's step of an hour, each new input would have lived an hour longer. Frames therefore keep the monotonic clock, and
the client subtracts the suspensions from an expiry when it sends it.

## Test

"counts a suspension in a lifetime" in `client.test.js`, `PumpTests` and `ClientCoreTest`. Each fails if the clock ignores the step.

## Cost

Setting the wall clock forward expires the waiting inputs, and ends pending calls as `unknown`, by that much earlier. A suspension below 250 ms is not counted.
C# has the option `GetWallMillis` beside `GetMillis`.
