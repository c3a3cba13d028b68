# The trace format and the viewer's index

## The problem

The incident hour has several hundred million events, most of them datagrams. The same bytes must be
hashed independently of the thread count, survive SIGKILL on a real node, and let a viewer reach any
moment within 2 s.

## Streams

A single merged file needs a serial merge in the run. One stream for each node would touch 1,200
buffers in turn. So there is one for each simulator partition, which is a machine whatever the thread
count, and one for each thread of a real process. The digest hashes each stream by itself.

A datagram is stored at `sent` and again at `delivered`. Storing a reference the second time would
save nearly half of the bytes. It was not built: a replay with a missing node has only the receiver's
side, and a seek would have to look back by the longest delay. The price is disk space.

A rejection is reported during `handleDatagram`, after the delivery was written. The writer changes
two bytes of that record. A second record would have made each reader look ahead.

## Surviving SIGKILL

A buffered writer loses the `handled` event of a reply that was already sent, which looks like a
violation of S3. A `write` call for each event costs about as much as the request. So each record is
copied to a memory-mapped segment, which the kernel keeps. A background thread compresses full
segments. Each segment becomes exactly one block, so a reader can tell which segments the file lacks.
Free segments form a stack, so that an idle node touches only two of the sparse file's 32.

## The index

The first plan was periodic checkpoints of all membership tables: 1,200² entries each. But the map
shows one observer at a time, and one observer's whole hour is some ten thousand changes. So the
index regroups the rare events by node and by bucket of names, and the page replays one node's list
for each frame. Seeking needs no request at all. Datagrams stay in the streams, of which a query reads
only those of the chosen nodes.

The page is JavaScript with JSDoc types, not TypeScript, so that building the jar needs no Node.js.

## Measured

`measure.js` on the incident hour (611 million events, 15 GB, index 315 MB), in headless Chromium. The
32 cores had a load of about 65 from other work, so these are not benchmark figures.

| Action | Median | Worst | Target |
|---|---|---|---|
| Open, from the start of `trace view` | | 3.6 s | 5 s |
| Seek with a new observer, indexed lists | 161 to 267 ms | 431 ms | 2 s |
| Seek, one node's datagrams or all events | 160 to 187 ms | 729 ms | 2 s |
| Seek, datagrams between two nodes | 633 ms | 812 ms | 2 s |
| Step | 17 to 19 ms | 57 ms | 100 ms |
| Step, datagrams between two nodes that rarely talk | 17 ms | 1,237 ms | 100 ms: missed |

The miss is a scan of two partitions for the pair's next datagram. An index by pair would need an
entry for most of the hour's datagrams, and was not built.

The first version of a probe step began at the accuser's first datagram after it last heard from the
accused. That was often an `ack`, which put the lost probes before the fault. It now begins at the
first datagram that asks for an answer.
