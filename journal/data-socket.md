# The data socket and when it is read

## Problem

In the first profile of three saturated nodes, `sendto` and `recvfrom` took 22% of the CPU time. At 40,000
requests/s per node the loop woke for nearly every datagram.

## Which socket

`benchmarks/run roofline` drives four implementations of one interface.
CPU microseconds to send and receive one loopback datagram, without wake-ups, at 5c0f94f:

| Path | 1,444 B, bursts to one peer | 200 B, alternating peers |
|---|---|---|
| JDK channel | 4.84 | 4.90 |
| Kinetra's native socket | 0.25 | 4.01 |
| The same, paced as in the sparse case, with its wake-ups | | 12.8 |
| Netty epoll | 0.72 | 5.41 |
| Netty io_uring | 2.47 | 7.42 |
| AES-GCM, encryption and decryption: the JDK's; OpenSSL's | 1.11; 1.24 | 0.78; 0.61 |

- I expected the system call to be the cost. It is not: with alternating peers, `sendmmsg` and `recvmmsg` save only
  14% (5.27 to 4.55 µs). The cost is each datagram's trip through the network stack.
- Segmentation offload makes one trip for a whole burst: 5.70 to 0.30 µs per full datagram.
- Netty's epoll transport has the same offload (0.69 µs), but its buffers and packet objects make small datagrams
  slower than the JDK's. Its io_uring transport has no receive offload and was the slowest for small datagrams (10 µs).
  The wrapper that was measured is `NettyUdpSocket` in the benchmarks; it was not tuned further.

The data socket calls libc through JNA. The foreign function API would need JDK 22. The control socket stayed on
the JDK channel, since it carries a few datagrams a second. Both choices were later revised, in `sparse-traffic.md` and
`node-footprint.md`.

Offload needs datagrams of equal length, which whole messages do not give, so the link pads those of a burst.

## When to flush

The link flushes at the end of every iteration, and never holds a message back for a timer. What varies is how
often an iteration starts. At 40,000 requests/s per node (`benchmarks/run latency`, one run each):

| `node.batch_interval` | Cores for three nodes | p50 | p99 | p99.9 |
|---|---|---|---|---|
| 0: wake for every datagram | 1.74 | 0.21 ms | 0.84 ms | 1.94 ms |
| 1 ms, shortened to 250 µs by this load | 1.09 | 0.40 ms | 0.93 ms | 1.78 ms |

Batching is the default: 37% less CPU time for 0.2 ms at the median. A fixed interval would limit a caller that
waits for each reply to about 1,000 calls a second, so `BatchPolicy` measures the traffic with and without it.

The remaining 0.36 cores per node are about 4,000 iterations a second, so one iteration after a sleep costs tens of
microseconds on this virtual machine. That is why 60 lightly loaded nodes reach only 14% of the datagram roofline. A
2 ms interval would halve the wake-ups but put p99 near the 5 ms limit; it was not measured.
`sparse-traffic.md` continues from here.
