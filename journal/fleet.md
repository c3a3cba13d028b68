# What 40 machines showed that one did not

| Finding | Cause | Outcome |
|---|---|---|
| The first run collapsed after a burst and stayed down | Every stalled link probed on its own | [A retry budget per machine](retry-budget.md) |
| False deaths while 30 JVMs per machine compiled, at 400 requests/s; once also during registration, with one eviction | Probably the next row; they did not recur after it | |
| The tunnel that carries a machine's traffic was starved | Each node has its own session, and Linux's automatic groups gave each session an equal share, so the tunnel got 1/31 of the CPU time whatever its priority | The runs turn automatic groups off |
| A steady load just above the datagram limit answered 20% | Sparse links have no window to shrink | [Load shedding](load-shedding.md) |
| A request cost 215 µs at 500 requests/s per node, and 97 µs at 1,000 | Batching began only at the higher rate | [Batching counts wake-ups](sparse-traffic.md) |
| Datagrams between machines were the limit | 2.8 small datagrams for each request | [The bundler](shared-datagrams.md) |

## The compilers

Each JVM spends about 7 s in the optimizing compiler, so 30 of them take half of an 8-core machine for about a minute. My first answer
was to run without that compiler. That hid the starved tunnel, and it was not the default configuration. Three other ideas, tried on 4 machines:

| Option | Result |
|---|---|
| `SCHED_BATCH` for the data loop | 2.91 to 2.74 cores at 1,000 requests/s per node, in one run each; not adopted |
| Nice 10 for the optimizing compiler | At 2,000 requests/s it still used 2.5 cores after 70 s, and p99 was 312 ms in the last 20 s. There was no run without it at that rate; not adopted |
| No optimizing compiler | 4.6 cores for the data loops at 500 requests/s, against 3.2 once compiled |

So throughput is measured after the first minute, and faults are applied under a load that leaves room for the compilers.

## The load during faults

The fault scenarios send 20 or 50 requests/s per node. `machine-faults.yaml` and the rolling restarts were first written with 100. I halved that before their
first complete run, after the collapse above. One machine must also gather and check every request of the run. Faults at the highest sustained
rate were run only on 12 nodes (`peak-failure.yaml`).

## The cost model

The simulator predicted the protocol's times and the share of failed requests well, and CPU time and latency badly. Its costs come from
processes with a core each. I kept them, because that is what the operations guide recommends, and put the corrections for crowded machines in
`steady-calibrated.yaml`. They were fitted to the 800 requests/s run, and still miss it: a bandwidth in bytes is not a limit in
datagrams, and every machine in the model is equally fast.
