# Some checks had become weaker than in 0.3.0, or narrower than the promises

**Found by** model-run readings of the difference from release 0.3.0. Each row was confirmed in the code, and has a history that the weaker check accepts.

| Weakness | Now | Test |
|---|---|---|
| S1 ignored an actor whose data loop was in a turn of an evicted generation, whatever it did then or later | It must handle nothing after its generation's last lease, and be suspended within 1 s after that loop continues | `OwnershipCheckerTest` |
| An unrecorded generation was inconclusive in every run | Only in a replay | The same |
| A late failover was inconclusive if the call's event lacked the primary | A violation, as in 0.3.0 | `OverloadCheckerTest` |
| A replay without cluster ids took any repeated view after a full stop for a founding | Only view 1, or empty disks. Two recorded ids also decide it | `ReplayStrictnessTest` |
| A good link's delay was a quarter of `cluster.max_pause` | 500 ms, but for [one provable case](max-pause.md#the-delay-of-a-good-link) | `FalseDeathCheckerTest` |
| A stalled store explained every wait in a run that began at wire version 4, and after any earlier greater failure | Until 5 s after the recorded upgrade, and until the name has answered again. It explains no lookup and no `overloaded` | `StoreWaitsTest` |
| A move during a stall was not checked, nor was the stop of an actor without its state | The state is due 10 s after the stall. Only a lost name is exempt | The same |
| S11 ignored `STATE_LOST` of untraced names and of input actors | Each needs a greater failure before it. The sample has no names, so that failure can be any earlier one | `ReplicaCheckerTest` |
| S12 accepted `UNKNOWN_KIND` before a session | Never | `InputCheckerTest` |

The promised times no longer grow with `cluster.max_pause`; `DetectionCheckerTest` now shows that for P2.

**One excuse is wider.** `StoreWaits` counted non-hosts as possible backups, and so reported S6 for the only host's waits in 2 of 500 seeds, before and after these changes.
It now uses the recorded roles (`only-host-waits-for-store.yaml`).

**Not weaker.** `CallChecker` and `CoverageChecker` are renamed only, and `OverloadChecker` differed by the third row. `FailoverGaps` computes a figure and no verdict. `ReleaseOrder` only
turns passes within the clock error into inconclusive results. `Electorate` gives 0.3.0's voters if all nodes are hosts, or before wire version 6; it trusts the roles in the view.

## What then failed

| Search | Failures |
|---|---|
| `replicated.yaml`, 500 seeds from 39000000000 | The two false reports above. Two schedules without faults are inconclusive; the one that was rerun also is on the earlier checkers |
| `small.yaml`, 500 from 39000000500 | 536 (P2) and 796 (S7) have a `max_pause` of 5 s, a known issue. 944 (S7) has a host delayed by 3 s and a value of 3 s, and is not traced |
| `replicated-inputs.yaml`, 300 from 39000001000 | Eight of S12, fixed below. 1210 (P2) has a `max_pause` of 5 s |

- **An input expired early, in six seeds.** The sender converts an expiry with a lower bound on the host's clock, which a delayed ack makes too low by that delay. The host now only
  asks for a repeat, and the sender decides on its own clock. That costs an input that expires on its way one more round trip (`input-expires-early.yaml`).
- **Inputs were refused as `UNKNOWN_KIND` while the only host was down, in two.** The sender's node knows the kind, so it now retries (`inputs-without-a-host.yaml`).

## Tests

- `SeedRangeTest` settles seeds 20 to 999 again, on eight cores. All of the 580 added ones pass.
- Two tests of edited rows are back, in `StandaloneStoreTest`. One deletes the counters with the rows, as it deleted 0.3.0's markers, and passes. The other leaves the counters, which [no system can detect](store-witnesses.md), and is gone.
- The client of 0.3.0 has its 28 tests again, unchanged but for their imports.
- The independent check first requires the refusal of another cluster's store, and then accepts it. That showed that `cluster recover --accept-store` ignored the option, with status 0,
  if the cluster had already recovered by itself. It now accepts the store then too.

Two tests passed by their seed, and now have expected failures over further ones:

| Test | Rate | Cause |
|---|---|---|
| `EvictionTest`'s mass failure: at most 140 pings | 15 of 16 seeds send 147 to 224 | In the three traced seeds, a node's first verdicts come after 3.5 to 4.5 s, just before the view. A verdict extends the sweep, which the view does not end, so the node pings live members five times as often for 5 to 10 s. The pings of lost members alone were 115 to 119, against 68 in seed 1 |
| `PartialFaultTest`'s size filter: 15 s | 5 of 80 runs take 16 to 18 s | A failing census of 139 peers takes about 7 s, and the member is evicted a second later. In two runs the last member's decisive census began only after 9 s: its samples had passed, or its first census had no effect. In the other three its census ended with the others', and it stayed 5 s longer for an untraced reason |

## Later fixes of the last two

- **Pings.** A view now withdraws the visits that its evicted members had added to the sweep, and the pings return to their usual rate with it. 5 of 17 seeds still send 142 to 151, all
  before the view. It comes after 4.8 s there, because members that have just joined have a second of credit for their download. That credit also protects cold JVMs, so it stays.
- **Size filter.** The untraced members had been evicted and readmitted: a joiner's sample of 32 passed the entry test. They now wait out a probation, and the worst of 40 runs
  fell from 17.6 to 16.0 s, with one above 15 s instead of three. That one's census began late, probably because it is padded only after a trial has lost its full-size probe, which 40% of
  the trials do not. Padding it at each stalled link was not tried, since it adds traffic to every failure in a large cluster.
