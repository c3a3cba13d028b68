# K76: a serial release ignored the final states of further cores

**Found by** an independent, model-run test.

**How it showed.** Nodes with `node.cores=2` stopped in a database outage, and started with a release whose kinds lacked `withParallelExecution()`. A third of the actors were `STATE_LOST`, or continued from the older row.

**Cause.** Each core read its own file, and set aside what it could not host.

**Fix.** A further core passes such states to the first, which hosts every kind. A member that cannot offer all of its states also discards its [final view](bug-k08-intact-states-reported-lost.md),
because another survivor's older copy would pass as the newest.

**Test.** `ReplicatedStopTest.completesTheRowsFromTheDataDirectoriesOfAllFormerCores`, with a serial kind.

**Cost.** None.
