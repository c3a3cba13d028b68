# K81: a failed `cluster restart --app` of a local cluster stayed in effect

Found by an independent, model-run test.

**How it showed.** After "not restarting", a later restart of a crashed node started the refused release.

**Cause.** The previous settings were restored only if some node had been restarted or skipped.

**Fix.** Every failure restores them.

**Test.** The restart of a frozen node in `RestartCommandTest.killsFreezesAndRestartsTheNodesOfTheLocalCluster`.

**Cost.** None.
