# Open failures

Each schedule here has failed with `./kinetra run FILE`; after a change of timing it may need another `--seed`. Its first line is the violation. Once it is fixed, it moves to `scenarios/regressions`.

`./kinetra test sim -Dtest=OpenFailureTest` runs them as the expected failures of [expected.txt](expected.txt), except the four with 1,000 nodes.
[Expected failures](../expected-failures.md) has the present failure rates, and describes the schedules that have a name in place of a seed.

| Seeds | Promise | What is known |
|---|---|---|
| 70000002786 | P2 | An observer without a quorum is itself paused for 71% of the time, and its probes age only while it runs |
| 11130216058 | S7 | Three of seven members are 2.7 s away from the others, and pass their trials among themselves. They probably run no census, because they see no recent quorum. 20 of 20 seeds fail |
| 11130201882 | S7 | Two sets of one-way delays leave every one of six members unimpaired. 11 of 20 seeds fail |
| 11130207743 | S7 | One of three members reaches only one other, and loses 45% of what it sends in bursts. 6 of 20 seeds fail. Not examined |
| 11130205498 | S7 | Members with bad paths compete for the leader's role for 10 s. 3 of 20 seeds fail |
| 11100204523, 11100204989 | S7 | A host that is over 1,000 times slower reports progress just often enough to stay, while one of its names does not answer. 1 and 2 of 20 seeds fail |
| Those that begin with 513 | P2, S7, S9 | Found on 70b7ec6e; not examined or rerun since |
| `dense-711800`, `dense-620811-3` | S7 | Under `available`, a small view has a delayed member, and its joiners wait or are admitted too late. [Merging sides](../merging-sides.md) describes the `dense` schedules |
| `dense-722656`, `dense-723132`, `dense-731889` | S7 | Under `available`. Not examined |
| `split-views-under-jitter` | S7 | The faults of search seed 62000002801, under `available`. Drains, a second partition and a crash leave six connected nodes without a common view, at 380 ms of jitter. In the traced run, five found their own views 8 to 10 s after the crash, and the last merges after 13.7 s; a name is still unanswered at 15 s. 2 of 300 seeds fail, and 23 of 300 on 0.2.0 |

On a machine whose data loops are starved for seconds, a message between two live nodes can take over 10 s. Moves then exceed their bound (S6), and a few one-way messages are dropped as
`unavailable` or have not ended when the run does (S10). [Held messages](../held-messages.md#the-saturated-machine) has the command and the figures.

A [deploy on 40 busy machines](../external-faults.md#what-the-pass-hides) ends requests as `unknown` (S6).

All 15 schedules of the independent check held on 70b7ec6e. These results of slightly earlier builds have no fix, and can recur:

- `calls-succeed` failed in four of six runs of `routers`, and once in `moves`, with up to 2.8% of the calls. Nearly all were in the first 15 s, when cold JVMs and the streams saturate the machine.
- `bystanders-serve` failed in four runs, with one to six calls. In one, a caller kept its route to a move's source although the target had answered, and the source then froze. In another, callers
  had just changed to a new primary, which paused. Two were single refusals as `overloaded`.
