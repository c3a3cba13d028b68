# A test kit for one actor

## Problem

A daily reset took 21 s to test, because a simulated day of a cluster is mostly probes, leases and polls.

## Decision

`ActorTestKit` runs the real `Activation` and `ActorExecutor`, and the real durable layer, under a queue of timers. It replaces routing, scheduling and the store.

- A mock context would be a second implementation of the output gate, the outbox and reminders, and would drift from the first.
- A cluster of one node keeps the periodic work that made the day slow.
- Stubs are real durable actors over raw bytes, so the kit has no code of its own for sessions, refusals or idempotency keys.
