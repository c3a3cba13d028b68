# A node's start, memory and idle cost

Thirty nodes share a machine, so each may use 200 MB and 2% of a core when idle. During a deploy, a new process receives
live matches within a second of its start. All figures here come from a 32-core machine at a load average of 50 to 90.
They guided decisions and are not benchmark results; `benchmarks/run idle` gives those.

## Memory and idle CPU

Child JVMs run with the serial collector, a 40 MB young generation, two compiler threads and two malloc arenas. These
flags were chosen together and not measured one by one. C1 alone was ruled out because it has no AES intrinsics.

`cluster up --nodes 12`, with gateway and recorder, on JDK 17: 133 to 139 MB resident, and 2.5% of a core between 20 and
40 s after the start. That is over the budget. One node's threads, 25 s after the start:

| Thread | Share of a core | Wake-ups per second |
|---|---|---|
| Control loop | 0.78% | 19 |
| JIT compilers, still warming up | 0.77% | 20 |
| Gateway readiness check | 0.29% | 21 |
| Watchdog | 0.20% | 9 |
| Recorder | 0.18% | 5 |
| Key file, data loop | 0.14% | 4 |

The readiness check ran every 50 ms for no gain, because each request checks readiness itself. It now runs every 250 ms.

Later, three clusters of 14 idle benchmark nodes ran at the same time on JDK 25, on a busy machine. Shares of a core in three
periods of 10 s:

| Variant | Control loop | Process |
|---|---|---|
| Reference | 0.49, 0.44, 0.48% | 1.25, 1.21, 1.23% |
| OpenSSL's cipher | 0.48, 0.44, 0.47% | 1.24, 1.10, 1.18% |
| And the native socket for the control loop | 0.41, 0.37, 0.41% | 1.08, 1.01, 1.13% |

A wake-up of the control loop costs 300 µs, because its code runs too rarely to be compiled or cached. The JDK's selector
and channel were a seventh of that. The two changes cost 5 MB of resident memory. Sixty nodes of the reference used 1.83%,
of which the compilers took 0.7%; they are what varies between runs.

## Class data sharing

One node with a gateway, from start to ready, three runs each, alternating:

| | CPU time | Resident |
|---|---|---|
| JDK's default archive | 4.19 / 4.33 / 4.05 s | 142 / 140 / 142 MB |
| Application archive (26 MB) | 2.67 / 2.56 / 2.39 s | 129 / 130 / 127 MB |

It saves 40% of the start, and [later became the default](cold-start.md). At first it was not the default: the archive needs a training run for each JDK and
build, which a first `demo` or `cluster up` would pay for and never use.

## Warm-up

A rolling restart of three `kinetra node` processes, with 12 matches of the example and JavaScript clients over TLS,
showed gaps between updates of up to 1,397 ms (JDK 25). The watchdog named the causes: a static table of the shard
function, and class loading on the data loop. The gateway's first TLS handshake, token and JSON were as cold.

A process now runs a throwaway two-node cluster in memory, and a gateway one connection in memory, before they serve.
The two were measured together, on JDK 17:

| | Longest gap | Blocked loop warnings |
|---|---|---|
| Without | 753 ms | 1 |
| With, two runs | 417 and 214 ms | 0 and 0 |

What remains is about one gap per reconnection, which includes a TLS handshake. The application's own classes are still
cold. The test handshake has a second use: the JDK accepts a key that belongs to another certificate, and fails only
when a client connects.

## Signals

The first version drained in a shutdown hook. The JVM runs all hooks at once, so a library's hook could close its
database while actors were still saving, and the exit status was 143 whether or not the drain had succeeded.
`kinetra node` now handles the signal itself, drains, and then exits.

## Children of a killed parent

A child that watches its parent cannot react while it is stopped by a pause fault. `setpriv --pdeathsig KILL` makes the
kernel do it. The signal is tied to the thread that started the child, so one long-lived thread starts all of them.
