# A joiner's actors and their callers move together

## Problem

When a third of the fleet rejoined, 1% of the calls between the other nodes were refused, nearly all within 6 s. The joiners took their shards at once, but the
shards' actors still ran on the survivors. Among 1,200 nodes almost no route is cached, so a third of all calls went to a joiner and were sent back. At the same
time each caller flushed 5,700 shards' old routes, and each survivor moved 300 actors a second. A survivor's messages rose from 7,300 to 13,800 a second.

A move that was postponed was never tried again, so some actors stayed away from their primaries for good.

## Options

| Option | Assessment |
|---|---|
| Pace the moves by the admit share | Not built. The share falls only once calls are refused, and slower moves prolong the redirects |
| Slow start for rejoining nodes too | Not built. Their million reclaims would become remote, and the last step still moves half of the shards at once |
| Many small steps, each with its view | Not built. A view costs every member work |
| Callers keep the former primary, shard by shard, on a schedule that all derive from the view (chosen) | Needs no message, and no change to the registry |

The route is only a guess, so nothing breaks if members install the view at different times, or if a move is late. Such a call costs one redirect, as all did before.

This replaces three things: the former table that routing kept until a view had settled, the donor's collection period, and the limit on moves for each target.
Groups now follow their hub's shard too, so matches return without the load rule.

## Result

Calls between bystanders that failed or were refused after a third or more of the nodes had rejoined. Single runs:

| Machines | Load per node | Compilers | Before | After |
|---|---|---|---|---|
| 10 | `matches-faults` | Both | 0.105% | 0.027% |
| 10 | 3,400 requests/s before, 5,000 after | Mixed before, both after | 0.23% | 0.047% |
| 40 | 2,300 requests/s | The first before, both after | 1.0% | 0.059% |

Only the first row has the same compilers on both sides; its later build also samples new actors more densely.

## What it costs

- A rejoined third takes 30 s instead of 6 s to get its load back, and the survivors carry it meanwhile.
- A new name in a shard in transition costs one more round trip. In a forming cluster that is every name, and the p99 of a cold start rose from 1.4 to 3.7 ms. A node
  therefore ignores the transitions that precede its first message.
- A rejoining node does not know the former primaries, so its own calls are still redirected. They do not load the survivors any more than a direct call would.
