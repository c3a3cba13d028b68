# `cluster restart` skipped a node that was evicted when it began

**Found by** an independent model-run test of the operator's tools. The command exited with 0, while one of four nodes had rejoined
with the previous release.

**Cause.** It listed the members once.

**Fix.** It lists them again until none is left, with the seeds that run outside the view. At the end it fails for a seed that times
out. One that refuses the connection has no process, and will start with the installed release.

**Test.** `RestartCommandTest.restartsANodeThatJoinsMeanwhileAndNamesASilentSeed`.

**Cost.** A node that is added during a deploy is restarted too. A seed whose machine is gone for good can fail the command, after all
members have restarted. A node that is no seed, and stays evicted until the end, is still not seen.
