# The Java and C++ clients

## Problem

An engine in C++ could not connect, and a service had to write its own HTTP client. Both new clients have the parts and names of those in
`clients.md`, and passed the conformance suite's protocol tests unchanged.

## Choices

But for one, the rejected options were judged from their designs, and not built.

| Choice | Rejected | Why |
|---|---|---|
| Java: one lock around a core without I/O, and one ordered queue of callbacks | Futures that complete on a pool | A reply could then pass an update of an earlier activation |
| Java: `join` in a callback throws | A sentence in the docs | The timeout is a callback too, so the wait would never end |
| Java: it disconnects while 16 MiB of callbacks wait | An unbounded queue; a pause of the reads | Every channel resumes. The pause was built first, and fails as described below |
| Java: a second delta decoder, in `kinetra-protocol` | `DeltaCodec` of the core | A service would depend on the whole core. Both run the cases of `frames.json` |
| Java: Jackson, used by one class | No JSON | A typed call should need no codec of the user's |
| C++: a `Platform` with sockets, a clock and random bytes | The time as an argument of `Pump` | A `PONG` needs a reading after the `PING`, and an input one at its call |
| C++: Boost.Beast, polled within the client's methods | libwebsockets; libcurl | Beast needs no thread and no library but OpenSSL. Debian 12's libcurl predates the stable WebSocket API |
| C++: the libraries take the program's flags | Always `-fno-exceptions` | Boost's inline functions would exist in two versions in a program that has exceptions |
| C++: callbacks that a callback causes wait for the next `Pump` | Running until the queue is empty | A retry on each local refusal would never return |

## Measurements

The machine was busy, and these compare nothing.

| Run | Result |
|---|---|
| `java-and-cpp-clients/load.js`: four nodes and both clients on three cores, 800 inputs in flight each, a freeze and a kill of their gateway in 46 s | 67,821 (Java) and 70,251 (C++) inputs, and 82,714 and 88,495 in 45 s after the fix below. All were `ok`, and each event arrived once and in order |
| Java, `ask` with 100 bytes, one node on the same two cores, three rounds of 3 s | One thread: p50 126, 73 and 76 µs, p99 4.1, 1.1 and 0.3 ms. 64 threads: 32,100, 25,400 and 28,000 a second, where the service's rate limit refused some and twice ended the connection |
| Java, a listener that blocks for 12 s during 9,499 updates of 60 KB | 39 MiB of heap, 284 updates and one reconnect. The actor published nothing afterwards and has no `allowWatch(message)`, so the watch stayed detached |
| libFuzzer with sanitizers, 150 s from nothing and 90 s from the tests' seeds | No failure in 8.3 million runs of the frames, 8.7 million of the deltas, and 0.6 million of the client |
| The conformance suite with the C++ adapter under sanitizers | No report |

## What failed

- On a loaded machine, the Java client twice missed the end of a socket. The JDK's WebSocket throws an `InternalError` if it reads the end of the
  stream while its transport has no demand, and it renews that demand on the HTTP client's executor. Against a server that closes right after
  its first message, the client hung at the first connection. Unlimited demand alone changed nothing (1, 1 and 5 connections). With a direct
  executor too, five clients made 2,811 connections in 20 s without a hang. The conformance suite now has this case.
- From an empty corpus, the fuzzer of the whole client never opened a session or applied a delta. The tests now write its seeds.
- With four clients, the conformance faults missed their actors. Eight players on the six actors of one node are an imbalance, which
  placement removed within seconds: the set-up repeated until its timeout, and once a topic left between the last lookup and the kill.
  Fewer clients would have lowered the load, and `placement.enabled: false` is no default. An actor now watches each of them, which keeps
  placement away and still lets a drain move them. No placement move happens during these tests any more.
- Clang 14's analyzer reports moves of `std::function` as leaks, so that one check is off.

## Faults during moves

Pinning the conformance suite's actors had made each fault hit its host, but removed every move from those tests. The pinned actors stay. A fourth player of each client now uses
logs that change their anchor every 200 ms, among the failing node and two others, and the test fails unless each has moved twice just before the fault and once after it.
A log had 12 to 23 activations in a test. A node that was down returns just before the next fault, and the kill runs both with and without its exit notice.
