# `cluster recover` failed while its coordinator was stopping

**Found by** the fault search, as a violation of P5. It was a known issue.

**How it showed.** Two nodes without a quorum are draining, and the operator recovers the cluster. No view is founded, and the command must be repeated.

**Cause.** The seal ended the other node's membership, and so its drain: it exited before the seal's second round. The coordinator then exited too, with the command, before it had retried.
Wire version 4 had no part in this. Its removal only changed the timing of the two schedules.

**Fix.** A stopping process exits only once its seal has expired or it has joined, and once a command that it holds has been carried out or given up.

**Tests.** `DeclaredDeadTest.carriesOutTheCommandWhileTheCoordinatorAndAnotherNodeAreStopping`, and the two schedules, now in `scenarios/regressions`.

**Cost.** Such a process exits up to 3 s later, or 20 s with a command, and at the latest at `node.drain_timeout`.
