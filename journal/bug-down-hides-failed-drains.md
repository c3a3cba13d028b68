# `cluster down` cut drains short, and always exited with 0

**Found by** reading the command for the mistake of F26. It killed the nodes after 10 s, although a drain may take
`node.drain_timeout`, and printed "Stopped" whatever they had lost.

**Fix.** It waits for that timeout and 10 s more. It fails if it had to kill a node, or if a node logged a failed stop. It reads the
log, because only a process's parent gets its exit status.

**Test.** `ClusterCommandTest.failsToStopGracefullyWithoutAQuorum`.

**Cost.** Stopping a cluster that has no quorum takes 30 s instead of 10 s, and ends with status 3.
