# Exporting one actor from a large trace

`trace export --actor` merged all streams on one thread, decoded every data datagram to look for the name, and first built a missing index, which is a whole check.

Measured on a simulated trace of 103 million events (3.1 GB), for a name with 2,083 events, on 32 cores that were busy with other work. The outputs were identical.

| | Wall time | CPU time |
|---|---|---|
| Before, three runs | 97 to 106 s | 105 to 113 s |
| Blocks in parallel batches by their times, and a byte search before decoding; three runs, alternating with those | 5.3 to 11.4 s | 55 to 82 s |
| Before, without an index | 152 s | 208 s |
| A first parallel pass finds the activations instead | 7.3 s | 108 s |
| `--types actor,move`, from the index alone | 1.2 s | 2.6 s |

The streams of real processes' control loops are skipped. Every other block of the period is still decompressed. A filter of names for each block would avoid
that for rarely called names, but the check would have to decode every datagram to build it, so it was not built.

The export of all events keeps the merging reader. The batches hold a copy of each pending event, which for a block of each of 2,400 streams would be gigabytes.

An export into `head` also ran to the end of the trace, because a `PrintWriter` around a `Writer` never sees the errors of `System.out`.
