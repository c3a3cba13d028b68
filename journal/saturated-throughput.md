# What each change gave the saturated benchmark

Replies per CPU-second, in thousands, from `benchmarks/run saturated --systems kinetra` with one core per node.
Each row differs from the first by one change. Three runs went on at once, in rotation, so the spread is wide and
only differences above about 15% mean anything.

| Variant | Zipf runs | Uniform runs | What the change gives |
|---|---|---|---|
| Reference | 470, 498, 580 | 314, 350, 428 | |
| JDK channel (`node.native_socket=false`) | 357, 411 | 300, 295 | The native socket: about 30% |
| No padding of bursts | 355, 460, 492 | 290, 374, 384 | Padding: about 8%, within the noise |
| Name in a separate array | 513, 537 | 359, 344 | Inline names: nothing measurable |
| Transparent huge pages | 543, 576, 701 | 383, 379, 450 | About 15% |
| A young generation of 12 MB, not 40 | 458, 487, 506 | 406, 414, 303 | Nothing measurable |
| JDK 17, not 25 | 429, 437 | 343, 377 | JDK 25: about 15% |

Before any of these, with the machine busy, the figure was 327.

## How the bottleneck moved

1. The kernel took 22%. Segmentation offload cut it to 5%.
2. Then the profile was cache misses: finding the actor (17%), reading the caller's key (11%) and finding the pending
   request (8%). I expected much from storing names inside their keys, and it gave no speed here. It stays because
   the heap per actor fell from 225 to 204 bytes. Huge pages did help, which suggests that address translation in the
   virtual machine is a large part of each miss. The launcher now asks for them.
3. 10,000 requests in flight suit Pekko but push Kinetra's queues out of the cache. On a busy machine 500, 2,000 and
   10,000 gave 299, 441 and 371 (the last also without batching), so the benchmark uses 2,000.

Each process spends about 5 s in the optimizing compiler. Lower inlining limits saved 1.5 to 3 s, but their effect on
throughput was lost in the noise, so the defaults stay.

## Overlapping the misses

With uniform names, the name table, the activation, the actor and the pending request were about 35% of the time, one miss
after another. The link layer now shows the listener all messages of a segment, or 32 of the loopback queue, before it
delivers them, and `DataPrefetcher` loads what they need level by level. CPU microseconds per request, with both variants
running at the same time on a busy machine, twice:

| | Zipf | Uniform |
|---|---|---|
| Before | 1.51, 1.48; 1.41, 1.33 | 1.98, 2.42; 2.10, 1.95 |
| After | 1.34, 1.55; 1.35, 1.29 | 1.71, 1.88; 1.64, 1.64 |
| Gain | 4%, within the noise | 19% |

The change alone (f4c18b8) was then timed against its parent, alternately, with `benchmarks/run saturated --systems kinetra
--repeats 1` and Temurin 25.0.3, on a virtual machine with 32 AMD EPYC cores, no other work and under 0.2 s of steal time a run.
Runs are in order, with the median in bold:

| Figure | Before | After | Ratio of medians |
|---|---|---|---|
| Zipf: thousand replies per CPU-second | 751, 1,050, **777** | 925, **891**, 779 | 1.15 |
| Zipf: million replies per second | 2.11, 2.93, **2.24** | 2.61, **2.52**, 2.14 | 1.13 |
| Uniform: thousand replies per CPU-second | 555, 776, **573** | **717**, 729, 710 | 1.25 |

**These runs do not establish a gain.** Every median after lies inside the range before, because the second run without
prefetching was the fastest of all six. The uniform ratio agrees with the 19% above, but one commit's runs differ by 40%.

What remains with Zipf names: prefetching 13%, the cipher 13%, the generator's own misses (its references and its reply
checker) 13%, the miss on the caller's key 8%, and the kernel 6%. The caller's misses depend on each other and on application
code, so the node cannot overlap them. Compact object headers and a young generation of 6 MB, each run beside the defaults,
gave nothing measurable.

## A hot name

With one name overloaded, only 69% of the requests to other names were answered, because a link's 4 MiB held 2 s of
that name's work. Limiting the age of the queue for a dominant name raised this to 92%, still with a p99 of 1.5 s:
after each marker the link admitted 25 ms of arrivals, which is far more than 25 ms of work. The limit now also follows
the measured drain rate. On a busy machine that gave a p99 of 266 ms in the first 3 s, while the compilers adapt, and
39 ms with every request answered in the next 3 s. The first version refused a name that had a link to itself, which the operations benchmark
caught. Two later runs gave 38 and 130 ms in the first 3 s, with no change to this limit.
