# The scenario timeline and the workload

## Problem

One scenario must mean the same in the fabric, on one machine's sockets and across 40 machines that share nothing but
the file. At full load the generator runs 48 million times per simulated second, in 1,200 instances in one JVM.

## Faults are resolved before the run

`random` selects among nodes that have run for 2 s, which looks like run-time state. But pauses, crashes and restarts all
come from the scenario, so `TimelineResolver` plays them through in advance and every driver gets concrete steps.

- A stream per fault keyed by its **index** was the first idea. It fails shrinking: removing fault 0 renumbers the rest
  and changes all their draws. The key is the type and start time instead.
- Drawing from the list of eligible nodes shifts every draw when one node becomes ineligible. Shuffling all nodes and
  skipping the ineligible changes only the draws that had chosen that node.
- Network draws are `hash(fault, link, counter)`. The state is one `int` per peer and active fault, and sender and
  receiver compute the same value. The fabric decides at the sender, and the socket decorator at the receiver.

## Churn without coordination

| Option | State per node | Why not |
|---|---|---|
| A shared table of current names | none | Not available across processes, and a data race in the parallel simulator |
| Exponential lifetimes, summed per slot | none, but O(epochs) logarithms per request | Cost grows with the run |
| Fixed lifetime with a phase per slot | none | Every name lives exactly as long; no short-lived names |
| **One change per slot and period, at a hashed offset** | none | Chosen: one hash per request, and lifetimes range from 0 to twice the mean |

An ended name is released 2.5 s after its end. Releasing it at once would let a request that is still in flight activate
it again. An actor gets a timer only if its release falls within the run, which is 0.5% of the actors in `full-load.yaml`.

## Zipf

A cumulative table for 3 million names is 24 MB and a binary search through it misses the cache; 1,200 copies do not fit.
Rejection inversion needs no table but calls `StrictMath.log` and `exp` for each draw. Chosen: an alias table over about
450 geometric buckets (7 KB), uniform within a bucket. It passes a Kolmogorov-Smirnov test against the exact distribution
with 2 million draws at exponents 0 to 2 (`SlotSamplerTest`). The alternatives were rejected on these estimates, not timed.

## Arrivals

Poisson arrivals need a logarithm each, and a fixed period puts all nodes in step. One arrival per period at a random
offset has neither fault, and its count is exact. It is less bursty than Poisson for one node; the sum over many
senders, which is what a receiver sees, is close to Poisson.
