# Open failures

Each schedule here fails with `./kinetra run FILE`. Its first line is the violation. Once it is fixed, it moves to `scenarios/regressions`.

| Seeds | Promise | What is known |
|---|---|---|
| 8700204227, 8701505447 | P4 | Most nodes drain at once while the store stalls. In the second, callers refuse names that still run on a draining host without sending anything |
| 841502834 | S10 | Under `available`, a sender resumes from an 11 s pause, and tells a node that has left meanwhile. Its 18 messages are lost without a count |
| 313148 | P5 | A lasting delay applies to each of a routed message's three hops, so a redirected call misses its deadline |
| 316453 | S7 | Probably the same |
| 8701401641, 8701703054, 8701502320, 8701604837, 8701402411 | S7, S2, P2 | All under `available`. They were not examined; [readiness](../readiness.md) lists that policy's known causes |
| 8700005351, 8701503555, 8701504622 | S7 | Not examined |
| 8800000421 | P2 | A detection took 15.6 s. Not examined |

On real processes, one of two runs dropped three one-way messages as `unavailable` without a fault (S10), while the machine was saturated:

```sh
./kinetra run scenarios/matches.yaml --transport sockets --set cluster.nodes=120 --set workload.actors=300000 --set duration=70s --set workload.ramp=55s
```

The independent check has two open results:

- `routers` refuses 0.2% to 1.5% of its calls on 8 cores, nearly all while its JVMs are cold.
- `moves` once saw gaps in ten streams as a frozen host was evicted. They were probably counted dead letters: `Deliveries.handleUnavailable` drops one-way messages
  until the fence. Without that condition, one run had no dead letters. That change has had no search.
