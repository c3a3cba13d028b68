# A WebSocket client that read a long reply steadily was disconnected as stalled

**Found by** an independent model-run test of the clients. While another player filled half of the output budget, a client that read 3 MB at 250 KB/s
was disconnected after 1.4 MB, and its handled call ended as `unknown`.

**Cause.** Only HTTP connections reported progress to `OutputBudget`. A WebSocket's backlog kept its first time until the channel was writable again.

**Fix.** Each write to an unwritable channel reports its completion. A long text frame is written in slices, so that it has such writes too.

**Test.** `FrameWriterTest`.

**Cost.** A promise and a lock for each write to a slow client.
