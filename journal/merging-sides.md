# Merging sides without an outage

This replaces the comparison of sides and the rules for resumed nodes in [the available policy](available-policy.md).

## Problem

Half of the failing schedules ran under `available`. Their causes were of three kinds:

- A member left its side on the first fresh notice of a larger one. If it then failed the entry test, it was unavailable until it founded
  a side, and yielded again. Waiving the test admitted nodes that were then evicted although healthy.
- A view whose quorum needed late or lossy members changed its leader for as long as the fault lasted, and evicted nobody.
- Verdicts counted crashed members, so a side evicted healthy members for reaching no quorum.

## Method

The search finds few such failures. A temporary generator, which is not in the repository, ran about ten times as many schedules an hour:
3 to 24 nodes, a light workload, and a partial failure of up to half of them beside mass crashes, pauses and splits. These are the
*dense* schedules below. Each failing one was then run on 16 to 40 seeds.

## Decision

[Views and leases](../docs/internals/views-and-leases.md#the-available-policy) has the rules. A member passes the entry test before it leaves
its side, sides are compared by the members that answer their leader, and a joiner that can join nothing founds a side of one.

| State | Dense schedules that fail |
|---|---|
| Before | 13 of 20,000, one of them by rolling back a quorum's disks, which later rows exclude |
| The test before the merge, alone | 10 of 16,000 |
| With late members outside the quorum | 16 of 40,000 |
| With sides compared by their contacts | 10 of 100,000 |
| As committed | 7 of 50,000, all S7 |

From the third row on, each has new seeds. `./kinetra search scenarios/search/small.yaml --nodes 3..50 --seeds 12004400000..12004407999`
then had no violation.

## What each change gained

Failures among the known failing schedules, on 16 seeds (1,040 runs) or 20 (1,820 runs). Compare only within a row.

| Change | Runs | Without | With |
|---|---|---|---|
| A majority of the members that answer decides an eviction (measured without its wait of 1 s) | 1,040 | 37 | 23 |
| Trials skip dead members | 1,040 | 23 | 10 |
| A late renewal counts for no quorum | 1,040 | 10 | 6 |
| A late issuer is not taken for a failed one | 1,040 | 10 | 6 |
| A joiner also founds a side beside a view that does not work | 1,820 | 19 | 14 |
| A member leaves a side that does not work for a lower one | 1,820 | 18 | 14 |
| Trials include former members that answer; kept for S2 | 1,820 | 11 | 14 |
| A failed census lapses without a quorum | 1,820 | 14 | 14 |

## Wrong guesses

- Letting each member rank late issuers last made the order of leaders partial, and the rival ballots never ended.
- Not yielding to a view that still contains this side let that view evict it after 10 s of health. Yielding to every such view made the
  survivor of a mass drain follow a lagging leaver. Only a side that has forked yields to one.
- Removing the rule that a resumed node claims no quorum changed little on the known schedules, and caused half of the new failures: the
  older of two members is a quorum alone. Counting contacts replaced that rule.
- Late probe answers left a side of one impaired for good, so such sides never merged.
- Keeping the role with a working leader, and promising only to one's own leader, gained nothing.

## An exact quorum with pauses

A leader used to yield when no quorum had witnessed a silence for 18 rounds. With 100 of 200 members left and constant pauses, that rotated the
role: 3 of 24 seeds of `EvictionTest`'s split took over 15 s to settle, and up to 24 s. It now yields only if half of its contacts need
relays. Two of 24 then took 15.3 s, among them one of the test's own seeds. Letting candidates count rounds, or propose, did not help it.
Polling every member while a third is missing did, but that was measured only on the test's four seeds.

## What is left

- With round trips of 0.6 to 1.1 s, a joiner can found a side while a slow ballot admits it. The view must then evict that generation (S7).
- In a chain, each admission changes who reaches a quorum, and the evictions that follow take 7 s more (S7, rarely S2).
- If both members of a view of two are impaired, neither is evicted and a single joiner waits for them (S7). Letting the older one evict, together
  with a later founding while an admission is pending, gave 0 failures in 8,000 dense schedules, but 32 of 2,560 known ones against 32 of 2,500.
  It is not committed.
- If most running members lose over 90% of their datagrams, the role still rotates (S7).
- One split by a size filter leaves names unreachable without any eviction (S7). It was not examined.
- The models still omit `available`.
