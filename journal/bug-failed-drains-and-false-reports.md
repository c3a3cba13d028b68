# Six schedules of the search: one bug, two gaps of the simulator, and false reports

The search found them, and they were expected failures R13 to R15 and R18. All are in `scenarios/regressions`.

| Schedule | Cause | Change |
|---|---|---|
| `seed-8300000604` (S6) | **A bug.** A commanded drain fails if every host drains and another member must stop, so that it can take that member's actors. A gateway, which has none, counted too | `StayingPeers` counts only members that host kinds. 21 seeds pass |
| `drain-of-cores-after-stall` (S6) | A second command restarted a core whose drain had failed while another's went on. Its two failures left one behind, which cancelled the next drain at once. A real node ignores that command | The simulated process does too |
| `stopped-cores-stay-live` (P5) | The first core left through a side of its own. The second, which cannot vote, kept its old view for ever. A real process exits at `node.drain_timeout` | The simulated process does too, once its first core has left. That stop still takes the whole timeout |
| `drain-of-separated-cores` (S6) | A false report. One core is cut off for good with an actor that may resume, so the drain rightly fails. The checker accepted that core's failure, and blamed the empty core that stayed with it | `DrainChecker` judges the core that failed first. A cancellation without one, as in the second row, is still reported (`DrainCheckerTest`) |
| `emptied-read-only-disk` (P5) | A false report. The emptied disk never stored its new member id, so the cluster must wait for an operator | A lost disk stays lost if it is read-only from its node's admission to its exit |
| `tell-without-host` (S10) | A false report under wire version 4 | None. Under version 6, 420 seeds of it and of three variants have no report. The checker still lacks "no host is left" as a cause |

Wrong guess: that `DrainBarrier` itself kept stale failures on real nodes. `DrainMonitor` starts no second drain before the first has ended.
