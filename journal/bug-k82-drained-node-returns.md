# K82: after an interrupted `cluster restart`, a drained node returned

Found by an independent, model-run test.

**How it showed.** The restart's drain failed after its command had been interrupted. A later `cluster drain` ended in status 75, so the supervisor
started the node again.

**Cause.** Only the command took back `prepare-restart`.

**Fix.** A preparation counts for the one drain that starts within 30 s; every other drain resets the status. `cluster drain` also cancels it first,
which covers nodes of 0.4.0.

**Test.** The end of `RestartCommandTest.letsASupervisorRestartANodeButLeavesAnEmbeddedOneRunning` covers the command's part.

**Cost.** A SIGTERM during a restart's drain ends in status 0 instead of 75.
