# `cluster restart` left nodes down, and ignored an empty setting (F69)

**Found by** an independent model-run test of the operator's tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The printed rollback refused a node that its new settings kept out of the cluster | The node itself had to be ready | A node that is no member and has no actors is restarted at once, and a member needs only a lease | `RestartCommandTest.rollsBackANodeThatItsSettingsKeepOutOfTheCluster` |
| A release that threw in `configure` gave status 2 and no rollback command | Only an `IOException` got the advice | Any failure after the first node gives status 3 and the command | `RestartCommandTest.killsFreezesAndRestartsTheNodesOfTheLocalCluster`, which had expected status 2 |
| A grace period of 13 min ended in "Read timed out", and nothing started the node | The client gave up a silent connection after 11 min, and the node any connection after 15 min | The drain command writes a byte each second, and the node's timeout counts from its last write | `DrainFailureTest.sendsHeartbeatsToTheDrainCommandDuringAGracePeriod` |
| `--set KEY=` kept the previous value, with status 0 | Empty values were dropped before the merge with `node.yaml` | The options are applied to the stored settings, as on a node | The second test above |

**Cost.** A script that expected status 2 from a release that cannot start now gets 3, as the docs always said.
