# Keeping the order of messages while a route changes

## Problem

One sender's messages to one activation must stay in order when a cached route is stale, when a shard moves and when
an actor migrates. The common message must not pay for that.

## Observation

An activation is on one host, and a link is FIFO. Order can only break if a message that was not handled is sent again
after a later one was handled.

## Options

| Option | Cost on the common path | Why not |
|---|---|---|
| The activation keeps a sequence number per sender | A map per actor | Memory: the limit is 400 bytes per actor. It also detects gaps without repairing them |
| The caller counts messages in flight per name | A map insert and removal per message, and an answer for every `tell` | Doubles the datagrams of one-way traffic |
| The primary forwards | None | The caller cannot stop a paused primary from forwarding an old message after it has used the backup. [Solved later](forwarding.md) |
| Bounce, block and flush | Two `isEmpty` checks and one array read | Chosen |

A receiver that cannot handle a message returns all of it, so callers keep no copy. It then bounces that name from that
caller until the caller flushes. The caller holds new messages until the flush is answered. If it has sent nothing else
to that node, which is the usual case in sparse traffic, it skips the wait.

## Route changes without a bounce

- **A shard moves.** The first idea was to refuse any bounce sent under an older view. That loses one-way messages in
  every rolling restart. Each caller instead remembers, per shard, where it last sent (32 KB), and flushes that node
  before it switches.
- **The cache evicts a route.** Bumping a limit on each eviction would refuse about 0.1% of bounces at 40,000 messages/s
  (calculated). With a cache of two halves, the evicted half has been unused for a whole cycle, so only very old
  bounces are refused.
- **A node stops answering.** The caller cannot flush it, and uses the backup. Any bounce that later comes from that
  node is refused, which is allowed: the message was certainly not handled.

## A deadlock in the first migration design

A draining node stops a batch of actors, and waits until all that it has sent is handled before it sends their states;
otherwise a successor's messages could overtake its predecessor's. At first a stopped actor bounced its messages. In a
test where one actor relays to others on the same node, two values of about 1,600 went missing: the barrier waited for a
message whose target was waiting for the barrier, until the message's retries ran out.

Freezing the batch and thawing it on a timeout would not help an actor that sends to itself. So a stopped actor now
accepts messages into a mailbox that moves with its state, and the new host replies to their callers directly.

## A reordering that the search found

Two nodes, default configuration. A late bounce was refused, and the caller sent a flush that it did not wait for, to
unblock the name. A newer request was already in the stream ahead of that flush, and bounced. The flush then unblocked
the name, a third message was handled, and the second was sent again after it. A flush now names an id, and unblocks only
if no later message has bounced. The first fix considered, refusing everything in flight to that node, would have fed
itself under steady traffic. The scenario is `scenarios/regressions/order-after-recovery.yaml`.

## Two more from the search

- **The mailbox broke the observation above.** With a mailbox, two links lead to one activation. A caller gave up on a
  stalled backup and sent later messages to the host, which then migrated the actor to that very backup; the first message
  arrived last. A migrated activation now remembers each caller's last mailbox message and refuses older ones
  (`scenarios/regressions/mailbox-overtakes.yaml`, found in 3 of 8,000 seeds).
- **Small route caches refused healthy traffic.** With two or three entries a half was replaced within one round trip, so
  bounces looked overtaken. A half now lives for at least a second (`tiny-route-cache.yaml`).
