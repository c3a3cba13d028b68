# The cost of a WebSocket call

## Problem

The target is 80% of the calls per CPU-second of a bare Netty echo server, with 256 connections that each have one call in
flight. Release 0.1.0 reached 52,000 to 55,000, against the echo's 71,000 to 88,000.

## Roofline

`perf` on a busy machine, per call:

| | Echo | Kinetra, after the changes below |
|---|---|---|
| `send` and `recv`, with loopback TCP | 9.8 µs | 10.2 µs |
| `epoll`, sleeps and wake-ups | 0.6 µs | 1.9 µs |
| User space | 3.0 µs | 7.5 µs |

Of Kinetra's user space, about 2 µs is JSON, 1.3 µs the data loop, and the rest Netty and the gateway's checks. The target
allows 3.4 µs more than the echo, and the second thread with its wake-ups and cold cache lines takes most of that.

## Tried

Shares are of the server's CPU time in async-profiler; the machine was too noisy for anything finer.

| Change | By itself |
|---|---|
| Hand requests to the data loop once per I/O iteration | Waking and sleeping of that loop: 6.4% to 3.1% |
| Frame replies in one buffer, and flush each socket once from a list | 4.1% to 3.2% |
| Netty's own thread class, which its allocator's fast path needs | Allocation: 4.7% to 2.9% |
| Check UTF-8 on the copied bytes, with a shortcut for ASCII | 2.4% to under 0.9% |
| Reuse the JSON generator | Nothing measurable |
| Encode the constant texts of a reply once | 4.2% to 3.1% |
| The pooled allocator instead of the adaptive one | Nothing; dropped |
| Pause an I/O thread for 200 µs after a batch, to save wake-ups | Worse: 55,500 to 60,000 against 52,000 to 65,000 (medians 57,100 and 63,800), in four alternating runs. The clients then sleep more, and each `send` pays to wake one. Dropped |

## Result

In three alternating runs on an idle machine, 57,500 to 64,600 calls per CPU-second against the release's 51,800 to 54,600.
The ratio to the echo was 0.67 to 0.75, so **the target is missed**. The echo itself varies by 20% between runs, and the
release's ratios were 0.63 to 0.77. Match ticks cost the same as before.

## Next

- A frame decoder that unmasks straight into the parser's array: about 4%, for a hand-written parser on the public port.
- Parse the body in the same pass as its envelope: about 2%.
- Netty's leak detector takes 1 to 2% in both servers.
- Running an actor on the I/O thread would remove the hand-over, but would let a slow actor stall sockets.
