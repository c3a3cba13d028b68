# K79: `cluster restart` exited with 0 beside a seed that was cut off with "No route to host"

Found by an independent, model-run test.

**How it showed.** The seed later rejoined with the previous release.

**Cause.** Only a timeout counted as silence, and every other error as a refused connection.

**Fix.** Only a refused connection excuses a seed.

**Test.** `RestartCommandTest.namesASeedWhoseConnectionFailsWithoutARefusal`.

**Cost.** A seed whose machine is gone fails the command until it is removed from the seeds.
