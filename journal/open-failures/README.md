# Open failures

Each schedule here fails with `./kinetra run FILE`. Its first line is the violation. Once it is fixed, it moves to `scenarios/regressions`.

| Seeds | Promise | What is known |
|---|---|---|
| 13110703378 | S6 | Requests of 19 KB meet an MTU of 1,280 and 75 ms of jitter on new links, and time out. 16 of 16 seeds fail. Without any drain, 80 requests still end as unknown, and with an MTU of 1,500 only 11 |
| 8701401641, 8701703054, 8701502320, 8701604837, 8701402411 | S7, S2, P2 | All under `available`. They were not examined; [readiness](../readiness.md) lists that policy's known causes |
| 8700005351, 8701504622 | S7 | Not examined |
| 8800000421 | P2 | A detection took 15.6 s. Not examined |

On a machine whose data loops are starved for seconds, a message between two live nodes can take over 10 s. Moves then exceed their bound (S6), and a few one-way messages are dropped as
`unavailable` or have not ended when the run does (S10). [Held messages](../held-messages.md#the-saturated-machine) has the command and the figures.

The independent check has an open result: `routers` refuses 0.2% to 1.5% of its calls on 8 cores, nearly all while its JVMs are cold.
