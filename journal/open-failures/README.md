# Open failures

Each schedule here fails with `./kinetra run FILE`. Its first line is the violation. Once it is fixed, it moves to `scenarios/regressions`.

| Seeds | Promise | What is known |
|---|---|---|
| 8701401641, 8701703054, 8701502320, 8701604837, 8701402411 | S7, S2, P2 | All under `available`. They were not examined; [readiness](../readiness.md) lists that policy's known causes |
| 8700005351, 8701504622 | S7 | Not examined |
| 8800000421 | P2 | A detection took 15.6 s. Not examined |

The independent check has an open result: `routers` refuses 0.2% to 1.5% of its calls on 8 cores, nearly all while its JVMs are cold.
