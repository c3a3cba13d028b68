# Which members are probed

[One budget](membership-rule.md) later replaced the pacing, and changed when a sweep starts.

All figures come from the detector alone in `TestNetwork`, at 5% loss, unless they name the simulator.

## The tail of the first probe

With independent random targets, a crashed member escapes each round with probability 1/e, and the promise is about the
worst case. If all nodes use the same pseudo-random distance in a round, the targets form a permutation. That needs a shared
round number, which pings carry. A lagging node moves to one round *behind* its peer: taking the peer's number could put it
ahead by most of a period, and the rounds would race.

| Targets | 1,000 nodes, 100 seeds: median / max | 12 nodes, 500 seeds: median / max |
|---|---|---|
| Independent | 6.11 / 7.83 s | 5.36 / 9.16 s |
| One permutation per round (chosen) | 5.95 / 6.55 s | 5.29 / 5.95 s |

## Losing many peers

A side of 30 probes 60 members a second, so it needs far longer than 15 s to find 970. A threshold ("sweep after four
failures in a row") was rejected on paper: it is slow at half loss and fires by chance under pauses. In its place each silent
member earns `sweep_factor` more probes. With a share p of silent members the process grows if p times the factor exceeds 1,
so above 6% at 16, while pauses silence 3%.

| `sweep_factor` | 30/970 split: last verdict (3 to 5 seeds) | 500/500 split (1 seed) | Datagrams in 60 s of pauses |
|---|---|---|---|
| 0 | about 28,000 of 58,200 verdicts missing at 15 s | 9.2 s | 0.48 M |
| 4 | 7.4 s | not measured | not measured |
| 16 (chosen) | 6.8 s | 7.4 s | 0.71 M |

At 5,000 nodes with three cut off, the last verdict came after 7.1 s (1 seed).

## The cost of a split

Each node verifies each lost member, which is quadratic. Three changes bound it:

- One `probe_request` carries all of a tick's targets, and helpers keep no state.
- A helper does not ping a member that is silent for it too: 12.0 M datagrams fell to 6.7 M in a 500/500 split.
- `PingPacer` spreads a tick's pings over 94 ms. In the simulator, on the 100 Mbit links of `heal-storm.yaml`, the probe p99 of the four
  worst seconds after the split fell from 12.9, 10.8, 5.2 and 4.0 ms to 6.9, 2.1, 1.9 and 1.6 ms (idle: 1.45 ms). The second run had a tenth
  of the actor load, so some of that gain may not be the pacer's. The remaining peak is utilization of up to 65%. Dropping
  the attempts at 875 and 1,500 ms would lower it, but they are what ends a probe when a split heals early, so they stay.

After a heal, probing all dead members at once converged in 2.0 s with 0.90 M datagrams; spread over 4 s, in 4.0 s with 0.40 M,
since gossip brings most refutations first. The default is the second.

## Full-size datagrams

Accusing a member that drops only large datagrams does not work, since it refutes with a small one. So each node tests its own path.
Without a control, a fault of the whole network would silence every node; with it, only a node that is worse than its peers steps out.
One success ends the check, so a congested queue that favours small datagrams must drop 39 large ones in a row to evict anyone.

The first version made one trial per round after a periodic start, and needed ten failures. A generated schedule with 5 of 11 nodes
impaired took 20 to 25 s and more to evict them, since two thirds of the controls failed too. Stalled links now start the check at both
ends, and trials run in parallel. A shorter period would have cost every idle node 740 bytes a second at 4 s.

The impairment first expired after 10 s. Where no view could evict the node, it then refuted and was marked dead again in every cycle. It now
lasts until a trial succeeds; those trials are sent as a non-member, because peers reject the dead incarnation.
