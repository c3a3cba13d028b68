# A stalled log reader stopped the store, the watchdog and the exit (F57)

**Found by** an independent model-run test of the process's environment, which gave one node a full pipe as its output.

**Cause.** Only the loops used `LogQueue`. The store, its connection pool, the watchdog and the shutdown logged directly.

**Fix.** `kinetra node` replaces stdout and stderr by `NonBlockingOutput`, which also covers libraries and the application. The watchdog uses a
`LogQueue`. An embedded node does not own its JVM's logging, and needs an asynchronous appender for the rest.

**Test.** `NonBlockingOutputTest` writes to a pipe that nobody reads. All three original reproductions pass.

**Cost.** Two threads. Output beyond 2 MiB that waits is dropped and counted, and a killed process can lose its last lines.
