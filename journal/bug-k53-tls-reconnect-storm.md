# K53: a TLS reconnect storm sustained itself

**Finder.** An independent, model-run test of 0.4.0.

**How it showed.** After a gateway's loss, its 3,000 clients moved to another, which completed no handshake for 35 s or more.

**Cause.** Two threads computed the handshakes from an unbounded FIFO queue, also for closed connections. Once the queue was longer than the clients' timeout of 3 s, each handshake was for a client that had left. The reloads of keys and certificates waited in the same queue.

**Fix.** A connection's ClientHello waits in `HandshakeGate`, without a TLS engine, until `HandshakeScheduler` admits it. That keeps 16 tasks for each worker, and admits the newest first, so an admitted handshake is delayed by at most those tasks, and its client is still there. A connection that closes leaves the queue; one that stays ends at `gateway.request_timeout`. The workers have half of the processors, and the reloads their own thread.

| Design | Why not |
|---|---|
| FIFO, closing what has waited 1 s (not built) | Each admitted client has waited almost that long, and a closed one returns sooner than one that times out, which costs the I/O threads more |
| Leaving connections in the kernel's backlog (not built) | That is a FIFO queue too |

**Tests.** `HandshakeSchedulerTest` runs real handshakes in memory. On processes, with the JavaScript client of 0.4.0, two cores for all nodes and one for all clients, one run each, beside builds:

| Case | Before | After |
|---|---|---|
| RSA-2048, 3,000 clients lose their gateway | 840 after 15 s, and no more until 40 s | All after 35 s; the clients' event loops lagged by up to 6.6 s |
| RSA-4096, 4,000 clients start at once: 70 s of handshakes, against 10 s in the finder's case | Not run | All after 70 s, in 19,895 attempts. 100 established clients lost no connection and no input |

**Cost.** With one or two processors, there is one worker instead of two. Under overload, handshakes are not served in their order.
