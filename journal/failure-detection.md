# When a member is suspected, and who may declare it dead

[One rule](membership-rule.md) later replaced the lossy and lagged states.

## Problem

At 1,000 nodes and 5% loss every node must mark a crash within 7.5 s, and 16 two-second pauses per second must never
produce a false death. An hour of 1,200 nodes must also simulate in about a minute, so every datagram that a pause
causes counts.

## What was read

- memberlist's `suspicion.go`: the timeout falls from a maximum to a minimum as distinct members confirm, and only a new
  confirmer is gossiped again. Taken, with two confirmations and a linear step, since three values need no logarithm.
- An early version of memberlist's `state.go`: a state exchange turns a remote "dead" into a local "suspect", while a
  gossiped "dead" is accepted as it is. The first rule is applied here to all messages.
- The abstracts of Lifeguard (arXiv:1707.00788, two versions): a slow observer causes the false positives, so a detector
  should doubt itself. The full text of this paper and of the SWIM paper was not opened.

## Options

All figures come from the detector alone in `TestNetwork`: 1,000 nodes, 5% loss, no views. "Cascade" is 60 s with a 2 s
pause every 60 ms, one seed; an idle minute is 250,000 datagrams. False deaths count pairs of observer and member.

| Design | Crash to last observer, median / max | Cascade: false deaths | Refutations | Datagrams |
|---|---|---|---|---|
| Suspect at 500 ms, dead at 3 s by timer, gossip every 1 s without priority | not measured | 51,434 | 886 | 0.85 M |
| The same with prioritized gossip every 125 ms | not measured | 71,262 | 894 | 2.4 M |
| Suspect at 500 ms, every node probes the suspect for 2.6 s itself | 4.3 / 4.8 s (40 seeds) | 0 | 908 | 14.0 M |
| Suspect at 2.25 s, every node probes the suspect for 2.6 s itself | 6.0 / 6.6 s (100 seeds) | 0 | 0 | 0.71 M |

The first two rows also have local health and sweeps off. Faster gossip made the timer design worse, which was a
surprise; the likely cause is that the suspicion reaches more nodes sooner, so that more timers run out just as the
pause ends. All four rows are the same code; the third is `membership.probe_timeout=500ms`.

## Decision

The last row. The third is 1.7 s faster, but each pause makes all 1,000 nodes ping the paused one, twenty times the
traffic. Its speed is also not needed where it matters: with a quorum, the proposer gathers its own evidence and its view
reaches everyone after about 3.5 s. The detector's own time counts only on a side without a quorum, whose limit is 12 s.

Because each node verifies, no accusation can be unsafe, whether it comes from a split, from a node that receives
nothing, or from a delayed datagram. The wire format therefore needs no "dead".

## Local health, by itself

With a round trip of 800 ms every probe is overdue and starts a sweep. The score raises the overdue threshold, and 30 s
of 300 nodes cost 0.84 M datagrams with it and 16.6 M without. Lifeguard's negative acks were left out: they need a timer at each helper, and "nothing received for
1.7 s" identifies an isolated node with no message.

## A lossy node

On a real 1,200-node fleet, the nodes of an overloaded machine each marked about 1,000 healthy members dead, and the overload did not
end. The sweep was part of that loop: loss made members look silent, and the acks of 30 sweeps were more load. The lateness score could
not see it, because many acks still came promptly, on a retry. A second score now counts answered probes that needed a retry against those
that did not. With 30 of 1,200 nodes losing 90% of their inbound datagrams for 20 s (one seed):

| | Sent per lossy node | All datagrams | Verdicts of lossy nodes on healthy ones | Refutations |
|---|---|---|---|---|
| Before | 128 kB/s | 3.85 M | 1,985 | 9,888 |
| With the loss score | 8.6 kB/s | 1.07 M | 56 | 454 |

Detection in splits did not change. Link-triggered probes were also cut from about 32 to about 8 per target and start no sweep; that
change was not measured by itself.

## Wrong guesses

- The first version sent overdue probes at once to the three likeliest proposers, to speed up eviction. The proposer turned
  out to hear a vote from every member twice a second, so this was removed before it was committed.
- A node that had stopped answering because its full-size datagrams were dropped kept probing. Its peers rejected those
  pings, so it marked all of them dead. It now starts no probe while impaired.
- The detector first stopped when its node lost its membership. A search of 600 generated schedules found two in which a node,
  sealed for a recovery that further crashes delayed, marked a crash only after 18 and 20 s. Marking the whole table dead at that
  point would have been simpler, but those would be false deaths. `NonMemberProbing` keeps the table current instead.
- Pings from senders outside the view were first dropped. Under the `available` policy, a node whose view contained a member that did not
  have it in its own then marked that live member dead. Such pings are now answered.

## Delays above the probe timeout

Seeds 39, 105 and 187 of `scenarios/search/fleet.yaml` did not finish. Each delays every link by 1 to 7 s. To a prober that looks
like a split, so each of 1,000 nodes swept all others. The late acks then ended or refuted every probe, and each returning
member made the node recheck its other verdicts, for as long as the delay lasted. A heap histogram of seed 39 showed 4.6 million live
datagrams. No queue was unbounded, except that the recontact list could hold a slot many times. The loss score did not apply,
because the first ping was answered.

Datagrams per node and second in `TestNetwork`, 150 nodes, 80 to 100 s after the delay began:

| One-way delay | Before | With `LagDetector` |
|---|---|---|
| 1.2 s | about 1,290 | about 76 |
| 2.4 s | about 1,400 | about 76 |
| 7 s | 1,070 to 1,610 | about 76 |

The limits on notices and on a sweep's early indirect pings came in the same change, and were not measured by themselves. The first sweep
remains, since nothing tells a delay from a split before the first late ack.

- The first rule was "late acks, and no timely one for 1.7 s". 2 of 100,000 schedules broke P2: the observer's few remaining peers
  were slow, so it never gave a verdict on a crashed one. Lag now needs 32 late members, which small clusters never have. A large cluster
  in which nearly every member is that slow still gets no verdicts.
- With a round trip of 14 s the acks come in waves, and the lag expired between them (197 datagrams per node and second after 50 s). Any
  datagram now prolongs it for one round trip.
- Holding the lag until a timely ack arrives was rejected: a node that is then cut off would never mark anybody.
