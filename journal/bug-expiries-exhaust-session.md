# Inputs of a durable actor were `unknown` after a long outage

**Found** by seed 39000022944 of `replicated-inputs.yaml`. After a data port was blocked for 48 s, a client was told `unknown` for its inputs 141 to 191 (S12).

**Cause.** The backlog was decided in one burst, in which expiries, refusals and replies alternated. They passed the session's 4 KiB, which forgot the oldest outcomes whatever they were. The client then asked for them again.

**Fix.** A session forgets replies first, because an input without its reply is still confirmed. An expiry is stored as a flag, in 3 bytes instead of 23. Over about 100 separate refusals by the handler in one window can still pass the documented limit.

**Test.** `InputSessionsTest` fills a window.
