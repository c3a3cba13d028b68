# Faults from outside, on the busy fleet

Earlier runs with external faults offered 20 or 50 requests/s per node. `scenarios/fleet/external-faults.yaml` has them all at 2,300.
Node 0 founds the cluster, so it has the first slot and is a router; at first it is also the leader. A drain cannot be external, so the harness
starts each one, and the jar is replaced from outside.

## Every run

| Machines | Seed | Core | Merged verdict | Notes |
|---|---|---|---|---|
| 4 | 17001 | 8db468d6, first compiler only | Inconclusive | No violation. In the shortened run, the replaced machine had missed 62% of the time |
| 4 | 17002 | 73935407 | Fail | 265 overlaps (S1); see below. Under loss and pauses, 30 s after a cold machine's return, 15% to 29% were refused, against 4% to 6% in the first run |
| 40 | 17000000003 | 70b7ec6e | Pass | [The figures](../docs/performance.md#faults-from-outside) |

## Two errors of the checks

- The 20 listed overlaps were all between two machines. The one examined was a move, whose target started with the moved state 18.4 ms before its source stopped, at a stated clock
  error of 17.8 ms. That error was the drift which the round trips *proved*, and load lengthens them. It is now the least upper bound of each 10 s. On 40 machines it reached 43 ms.
  That run was not repeated.
- A machine that lost its power never saw its own nodes removed. Their failure never ended, so the merged report judged no move for S6. It now ends when their successors join.

## What the pass hides

- **The deploy and the rollback ended 73,352 and 9,008 requests as `unknown`**, which S6 forbids. On four machines there were none. Each machine starts a JVM every 6 s, and 14 of the 40 had under 10% of
  idle time in the rollback. There were millions of refusals as `overloaded`, and the checker lets each explain one other failure. The deploy also does not wait for readiness, as an operator would.
  The cause was not examined further.
- Placement made 3.7 million moves for load, beside 3.3 million for the drains.
- Each machine replayed only its own recordings, and those of the destroyed machine are gone.

The replay of 30 nodes of 1,200 first took 172 s for an hour, longer than that of all. Each second of a period of loss visited every pair of nodes.
