# Faults on 40 machines under load

This problem is open. All runs have 1,200 nodes at 3,400 requests/s each, and each was made once.

## What happens

Crashed nodes are marked dead in about 5 s and evicted, and no names overlap. But the view settles only when every node has its transfers acknowledged. Counters in a test build
showed that the transfers leave within 0.4 s. The wait of 5 to 30 s, or for good, is for the acks of streams to one to three machines.

Those machines handle a sixth of their normal traffic and have no idle time. Before the fault their compilers use 0.2 cores, and after it 2. The collectors take up to 1.3,
and the control loops 0.7. Their routers drop up to 43,000 frames a second for nodes that do not keep up, the senders repeat them, and the machine stays behind.
A machine that restarts with cold JVMs is in the same danger.

## What was tried

The first three rows crash one machine and then eight, in 150 s. The last two are `faults-under-load.yaml`.

| Build | Machines that fell behind after the first crash | Answered | `unknown` | Healthy nodes evicted |
|---|---|---|---|---|
| 31d98513 | 2 | 212 million | 20.5 million | 0 |
| Streams move to direct links more slowly in a large cluster | 2 | 219 million | 19.2 million | 1 |
| The same, and the compiler keeps branches that were never taken | 1 | 240 million | 10.8 million | 1 |
| Before 6b86ffe3 | Not counted | 967 million | 18.7 million | 0 |
| b28b0cd2 with both changes | 0, but several later | 737 million | 72.2 million | 9 |

The first change removed a flood: 40% of the streams to a slow machine had left the routers. It did not end the overload. One machine fell behind in all of the first three runs,
once before any fault, so it was replaced before the last run. That run is worse than the one before it. Whether the two changes, the new rule for slow data loops or the machines caused
that is not known.

## Next

1. Settle each shard separately, or let registry traffic overtake requests, so that one slow machine delays only its own names.
2. Let a router tell remote senders that its own nodes are behind. Today only a slow trunk causes shedding.
3. Warm up the code for refusals, timeouts and view changes before a node serves.
4. Do not take lost datagrams of an overloaded machine for a small MTU, as hundreds of links did.

## The same overload without a fault

`steady.yaml` had held 7,000 requests/s per node for 50 s. Held for two minutes at b28b0cd2, it ran well for 50 s. Then two machines fell behind, others followed, and healthy nodes
were evicted: 84% answered, 941 false deaths. Without the compiler options of the third row it collapsed within 10 s of the ramp's end: 47% answered, 881 false deaths, and one virtual machine
was lost at some time in that run. So the options stay, and 7,000 is not a rate that these machines sustain. What starts the overload after 50 s is not known.
5,000 requests/s per node passed for two minutes. The faults' rate was derived from 7,000, so their survivors carried more than any rate that has been held that long.
