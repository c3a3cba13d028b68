# The gateway

## What clients may send

Passing clients' bytes to an actor's codec would be the least code. It would also let a player send any internal message
and write another player's id into it. So the application declares methods that build a message from a JSON body and the
authenticated caller. Tokens name actors exactly, with no wildcard inside a name: players choose names, and a player
called `*` must not get a token for everyone.

A WebSocket authenticates in its first message. A token in the URL ends up in access logs, and a browser cannot read the
status of a failed upgrade, so it would never learn why it was refused.

## Slow clients

Updates are complete states, so each stage keeps only the latest: one slot between the data loop and each I/O thread, and
one per subscription. The kernel's send buffer is fixed at 64 KiB, because its automatic growth would queue megabytes of old states.

## One I/O thread was not enough

The first design had one I/O thread and no locks, like the data loop (commit 293bdb8). With 300 matches of 8 clients it
failed: 1,332 of 2,400 connections were closed. The figures below come from a 32-core machine at a load average of 45 to
80, so they show proportions only.

- The target is 72,000 writes per second. A profile at half that load put 41% of the process in `sendto`, about 20 µs
  per write on that busy machine, because loopback also pays for the receiver. That alone is 1.4 cores at the target.
- Netty runs queued tasks for up to a second before it reads sockets again. The stream of updates kept the queue full,
  so handshakes timed out. The task phase is now 2 ms.

With two threads and the short task phase, no connection was lost, but clients received only 53% of their ticks. The
default is now four threads. A name still has one watch and one JSON encoding per gateway. These two changes were
measured together. An accepted one-way message no longer wakes the I/O thread; it was 1.3% of the profile plus the wake-up.

With one thread, calls reached 0.39 of a bare Netty echo server per CPU-second, over both WebSocket (19,600 against
49,800) and HTTP (20,900 against 53,800). That run had 8 s of warm-up, and the single optimizing compiler thread turned
out to be busy for more than 15 s, so the benchmark now warms up for 20 s.

With four threads every tick arrived, at about 3.3 cores, and WebSocket calls reached 0.47 of the echo server (32,300
against 68,600 per CPU-second).

## The collector sets the tick lateness

The expectation was that the remaining lateness came from the busy machine. The collector's log showed otherwise: a pause
of 4 to 8 ms every 260 ms, which is 2.3% of the time and so inside the 99th percentile. One run each, at a load average of 20 to 35:

| Heap | In the actor, p99 / p99.9 | At the client, p99 / p99.9 |
|---|---|---|
| Serial, 40 MB young (the launcher's flags for idle nodes) | 4.55 / 8.31 ms | 17.1 / 28.9 ms |
| ZGC on JDK 17 | 1.63 / 4.15 ms | 16.1 / 22.2 ms |
| Serial, 320 MB young | 0.39 / 14.5 ms | 10.9 / 22.2 ms |

The docs recommend the last one and the benchmark uses it. ZGC is better at p99.9. The lateness at the client includes
the load generator's own pauses and scheduling, and was not broken down.

### The pause was long because of tenuring

With 320 MB the 99th percentile still varied between 6 and 19 ms at the client. A collection came every 1.9 s and took
20 ms, which is 1% of the time. The serial collector copied the state of all 2,400 connections 15 times before it
promoted them, and that took the whole benchmark. `-XX:MaxTenuringThreshold=1` makes the pause 4 ms. So the benchmark had
measured the first half minute of a connection, which is also what a node sees after a restart or under steady turnover.

Two smaller changes were measured together. The gateway checked all connections' deadlines and tokens at one instant
each second, and now does so in 50 groups. The load generator built a JSON tree of each update and collected every
3.5 s; it now reads only the fields that it checks, and collects every 10 s.

Eight cores of a busy machine, JDK 25, p99 in ms:

| | In the actor | At the client |
|---|---|---|
| Before, three runs | 1.6 / 5.7 / 4.6 | 10.0 / 26.1 / 14.4 |
| Only the two smaller changes | 5.2 | 17.2 |
| Only the tenuring threshold | 0.68 | 2.6 |
| All, at load averages of 108, 57, 32 and 26 | 2.3 / 0.60 / 0.13 / 0.14 | 11.5 / 2.7 / 0.50 / 0.76 |

Wrong guesses: the median at the client was 0.2 to 0.3 ms throughout, so neither the flushes nor ticks that coincide were
the cause. ZGC in the load generator made it fall 7 s behind.

Not tried: framing an update once for all subscribers (Netty's encoder is 6% of the profile), and io_uring, which would
save system call entries but not the TCP work inside them.

## Bugs that the tests found

- The JWT library throws `NullPointerException` for a token whose header is the JSON value `null`, which became status 500.
- A call that crossed the close of a draining gateway was reported as `unknown`. The gateway answers everything that it
  accepted before it closes with 4503, so the client now reports such a call as refused.
- A WebSocket without a hello was dropped without a close frame when its gateway stopped. The gateway now closes its
  port first, sends 4503 to every WebSocket, and waits for the answers.
- The connection limit was checked on each I/O thread, so two connections could take the last permit. The accepting thread now counts.
- The periodic readiness check could close a WebSocket before its hello arrived, so the hello got no refusal.
