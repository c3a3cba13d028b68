# Some nodes of each machine route for the others

Replaces [the bundler](shared-datagrams.md).

## Problem

1,200 nodes have 1.4 million links, and at 10,000 requests/s per node each carries 17 messages a second. Nothing batches, so
a request cost 2.8 datagrams, and the fleet stopped at 600 requests/s per node. The bundler doubled that. It regrouped whole
link datagrams, so every message still paid for a link's 38-byte header, its timers and two encrypted loopback hops.

## Options

| Option | Assessment |
|---|---|
| A router process with a protocol of its own | Not built. It needs its own retransmission, congestion control, path MTU, relays, port and supervision, and an embedded node cannot spawn it |
| Routers that only regroup unreliable frames | Not built. One lost datagram would start timers on twelve links, so each link would still need timestamps and a short timer |
| Nodes that forward over their ordinary links (chosen) | Every hop is reliable for free, and the simulator runs it unchanged. One router for a machine and a router in every node are the two ends of one setting |

Four machines of 30 nodes at 8,500 requests/s per node, one run each, before the fixes below:

| `link.nodes_per_router` | Answered | CPU time of the busiest data loop | Remark |
|---|---|---|---|
| 30: one router | 94% | 0.58 cores | The router needs more than a fair share of a contended machine |
| 15 | 100% | 0.44 | p99 20 to 32 ms |
| 8 | 92% and 88% | 0.29 | Overloaded by one slow machine |
| 1: every node forwards | 74% | 0.22 | No idle core: each node makes system calls at each wake-up |

The machines differ by more than these rows do, so only the last row is a clear loser. I chose 10. With four machines only three nodes
forward in the last row, so it understates what that design costs on 40.

## Decisions

- **Only routed messages have sequence numbers.** A stream moves to its own link by repeating its unacknowledged messages there, and moves back
  when that link has delivered everything. The receiver needs no reorder buffer, and small clusters run none of this code.
- **Aliases in place of view numbers.** I first wanted frames to name slots, stamped with a view. That needs a linear history of views, which `available` lacks. A trunk
  is reliable and ordered, so it can define one-byte aliases for a slot, generation and refutation exactly. A frame has 9 bytes of overhead, and a
  100-byte request with its reply takes 178 bytes on the wire, IP headers included.
- **Sequence numbers are whole varints.** Sixteen bits would save 2 bytes, but a frozen router can deliver a frame after any number of wraps.
- **A timeout sends a probe, not the messages.** A hiccup of one machine would otherwise double its input.

## Failures on the way

| Symptom | Cause | Fix |
|---|---|---|
| After one overload, 67,000 small datagrams/s for good | Streams had moved to their own links, which at 140 messages/s were never empty | A returning stream holds its new messages until the link is empty |
| p99 of 1.5 s under overload | A hop held up to 1 MiB before anything was refused, and waited for retry tokens whenever its peer waited for a core | Hops feed the load shedder, need no tokens, and time out after 40 ms at the earliest |
| 2 s stalls while a whole machine drained | Draining nodes were never routers | They are the last choice, and a removal triggers probes |
| A frozen router made its neighbours' streams stall | The way back notices it up to 150 ms later | A stream stalls 175 ms after its timeout |
| p99 of 3 ms in place of 1.4 after a cold start | The burst of registrations turned routing on for a second, and every frame waited for the flush delay | Routing lasts 200 ms, and an idle trunk sends at once |
