# A slow node with a slow parallel handler is evicted

Open (S9). Found by the search, as seed 9126000081 of `accounts.yaml --nodes 2..4`.

**How it showed.** A node at 236 times the CPU cost is evicted, although it is only overloaded. That one fault suffices: 5 of 6 seeds of `slow-handler-on-slow-node` fail so, and the sixth breaks S3.

**Cause, as far as traced.** In the original schedule the node's data loop records nothing from 57.6 s until the eviction at 69.1 s, while its control loop keeps renewing its lease.
An account's rare handler of up to 500 ms takes up to 118 s there, and runs on the loop's thread if that actor has been fast so far. The trace does not name the handler.
A real node continues such a loop on a new thread after `actor.handler_timeout`. `SimulatedExecutors.runInline` lacks that step and charges the whole turn to the loop,
so this may be a gap of the simulator. It has not been tried on real processes.

**Fix.** None was attempted. The next step is to simulate the replacement of the thread.

**Test.** The expected failure `AccountFailureTest.evictsNoSlowNodeForASlowParallelHandler`.

**Wrong step.** The accounts first omitted their slow handlers beside a `slow` node. That lower load hid the failure, and is removed.
