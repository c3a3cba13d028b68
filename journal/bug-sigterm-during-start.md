# SIGTERM during a node's start deleted `final_view`

**Found by** an independent, model-run test.

**How it showed.** After a host's crash, a holder got SIGTERM while it started, and exited with 143. After the next start, all 20 intact states were reported lost.

**Cause.** The start deletes the file, and only a stop or [a failed start](bug-k105-failed-start-deletes-final-view.md) writes it back. `kinetra node` installed its signal handler after the start.

**Fix.** It installs the handler before it opens the data directory. An early signal stops the node once the start has ended.

**Rejected, by reading.** To delete the file only at the first view: the control loop would wait for the disk, and after a failed deletion a later process would read the view of one that has joined.
So a process that is killed before it joins still counts as a crash.

**Test.** `StopDuringStartTest`.

**Cost.** SIGTERM and Ctrl-C wait for the rest of the start.
