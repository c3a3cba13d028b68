# A test's node sometimes could not bind a port that had just been closed

**Found by** a model's review of the real-time tests, and a stress program.

## Symptom

`cannot bind TCP 127.0.0.1:PORT: Address already in use` from `EmbeddedCluster.startNode`. No test run is known to have shown it.

## Cause

A process that a JVM is starting holds copies of all its sockets until it runs its program. The `system-tests` run in parallel in one JVM and start PostgreSQL's tools all the time. A port could therefore stay bound for some milliseconds after a node had closed it, as in the restarts of `WalletNode`, or after `FreePorts` had probed it.

## Fix

`EmbeddedCluster` repeats a start that cannot bind, for up to 5 s. The test that a closed node releases its ports at once, in `KinetraNodeTest`, starts its nodes without these retries.

## Test

`EmbeddedClusterTest`. The stress program started, closed and restarted one node, on three busy cores:

| | Rounds | Failed first starts | Failed restarts |
|---|---|---|---|
| No other process started | 656 | 0 | 0 |
| Another thread starts a process every 100 ms | 847 | 1 | 19 |
| The same, with the fix | 471 | 0 | 0 |

## Cost

None.
