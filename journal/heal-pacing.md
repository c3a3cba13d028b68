# Pacing a split and its heal

## Problem

In `heal-storm.yaml` the probe p99 of the worst 5 s window was 252 ms, against a target of twice the idle 1.42 ms. That leaves 1.6 ms of
queueing for a round trip, which is 20 kB on a 100 Mbit link that 25 nodes share. So bursts matter, and the mean rate hardly does.

## Method

The scenario was shortened (a split of 14 to 22 s, no crash, seed 1). Its trace was cut into steps of 40 to 250 ms, with the bytes of each message
type, the busiest machine, the queue drops and the slow probes of each step.

| Burst | Cause | Change |
|---|---|---|
| 39 MB/s into the leader's machine, 785 drops | 500 invitations at once, each answered by a full-size request | 16 invitations every 8 ms |
| 200 MB/s of hand-offs and entries within 40 ms | All nodes of a machine install the view together and send their first 8 KiB | A pseudo-random start within 375 ms, only if a quarter of the shards move |
| 150 MB/s of path probes and confirmations | Thousands of links to joiners adopted a relay, and each probed at once | The first probe comes at a random time within its second |
| 96 kB at the start of each broadcast | The pacer allowed a burst of 12 ms | 2 ms |
| Requests that bounce every 64 ms during the rebuild | The backoff's limit | 128 ms after 250 ms of waiting |
| Slow probes once a second on the minority | Lapsed members voted at ten peers in step | Jitter on those cycles |

## Results

| State | Worst window, `exclusive` | Queue drops at the heal |
|---|---|---|
| With the fixes for slow joiners and sweeps | 9.6 ms | 785 |
| With the routing changes for rolling restarts | 3.4 ms | 772 |
| With the first five changes, not measured one by one | 2.8 ms | 31 |
| With the jitter on votes | 2.66 ms (2.16 ms under `available`) | 0 |

The rows use slightly different lengths of the split, which moves the windows. The worst window is now the start of the split, where the sweeps
take about half of each link. Bounced requests still use up to 250 MB/s of the 500 MB/s for 1.5 s after the heal, evenly enough to delay no probe.

The shortened scenario was misleading: a split of 90 s leaves far more history to hand over and far more duplicates to deny. A mass move now gets
half of `registry.transfer_rate`. The whole split of `heal-storm.yaml`, seed 1, the second pair with `--set duration=116s`:

| Rate | Policy | Worst window | Agreement after the heal | Failover |
|---|---|---|---|---|
| Full | `exclusive` | 7.2 ms | 5.5 s | 7.9 s |
| Full | `available` | 42.8 ms | 6.1 s | 6.2 s |
| Half | `exclusive` | 2.69 ms | 7.5 s | 7.7 s |
| Half | `available` | 2.69 ms | 8.4 s | 8.4 s |

## Wrong guesses

- Gossip looked guilty at 36 MB/s. It is under 1 MB/s per machine and smooth.
- After the short splits, the transfers' rate seemed not to matter, only their common start. Both do.

## The naive twin

Its heal floods the links with 470 MB/s of gossip for 0.75 s, with 170,000 drops and a probe p99 of 43 ms, but that is too short for many verdicts.
No setting that was tried gives false deaths mainly at the heal (one run each):

| Retry, probe and verdict timeouts; helpers | False deaths |
|---|---|
| 125, 250, 625 ms; 3 | 0 |
| 125, 250, 625 ms; 0 (chosen) | 5, in the flood at the start of the split |
| 50, 100, 250 ms; 1 | 57 from the split on; in another run 233 from the cold start on, with at least 5 members marked at the heal |
| 50, 100, 250 ms; 0, and 125, 125, 500 ms; 1 | About 1,800 and 1,900, in a cascade that begins at the cold start |
| Six variants without sweeps, with 100,000 actors | 0 or 1 |
