# Saves and durable messages per CPU-second, beside 0.4.0

`ApiBenchmarks messages` without its payouts, compiled once and run on the jars of fab154de and of 8d10c5d1 alternately: three nodes, 2,000 actors and PostgreSQL 15 on three cores of a machine with a load of 30 to 50 on 32.
Each figure is the last round of a run, 4 s long.

| CPU time of | Run | Saves, 0.4.0 | Saves, now | Ratio | Messages, 0.4.0 | Messages, now | Ratio |
|---|---|---|---|---|---|---|---|
| The Java threads, after 60 s | 1 | 48,200 | 62,600 | 1.30 | 15,700 | 19,400 | 1.23 |
| | 2 | 76,400 | 50,200 | 0.66 | 26,100 | 16,700 | 0.64 |
| | 3 | 96,200 | 135,900 | 1.41 | 23,000 | 36,300 | 1.57 |
| The whole JVM, after 44 s | 1 | 33,500 | 29,100 | 0.87 | 11,900 | 7,000 | 0.58 |
| | 2 | 19,300 | 37,900 | 1.96 | 5,600 | 9,800 | 1.74 |
| | 3 | 79,200 | 37,100 | 0.47 | 40,600 | 10,500 | 0.26 |

**These runs decide nothing.** One build varies by a factor of two to seven, and most runs were still getting faster. The series with the whole JVM came first, and its compilers were the reason to count only Java threads.
The present build had the slower first round in four of the six pairs. A comparison needs an idle machine and all five rounds.

The cost of the additional encoding for each new idempotency key is not in this benchmark, and was not measured.
