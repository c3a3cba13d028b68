# K57: each input to a replicated actor with many players copied its whole table of sessions

**Found by** an independent, model-run test at the limits.

**How it showed.** With 4,000 players, each input to a counter sent 160 KB to the holders.

**Cause.** An input moves its session to the end of the table, which shifts the later entries by one. The entries share most of their bytes, so `DeltaCodec` matched each with its neighbor,
wrote an edit for each, and never searched further. The same happened to the tables of senders and keys, and to any state or watched update with a queue of similar records.

**Fix.** Whenever its number of edits has doubled, from 32 on, the encoder looks nearby for a match as long as its last eight edits together. The distance grows with the delta, so the time stays linear. The format is unchanged.

A stable order of the sessions would have fixed only that table. It would also have lost the order of use within a second, and 0.4.0 would evict the wrong session after a rollback.
The first version missed the pass over equal offsets, which accepts any delta up to an eighth of the state: 13 KB for a session near the end. That pass now looks too, from 128 edits on.

**Tests.** `InputSessionsTest.changesFewEncodedBytesWhenOneOfManySessionsIsUsedOrEnds`, for all three tables, and `DeltaCodecTest.findsTheShiftOfAQueueOfSimilarRecords`.

**Cost.** At most 16 more comparisons of a word for each byte of a delta with that many edits. The table is still encoded whole for each input, as any state is.

## Unchanged tables and outboxes

Each `persist` and `setState` also encoded the sessions and the outbox when only the value had changed, as in a tick. Both now keep their last encoding.
`DurableState` drops that of the sessions whenever it hands them out. The outbox compares five fields of each stream, so that no step of the delivery can forget to report a change.

**Tests.** `DurableStateTest`.

**Cost.** An actor keeps those bytes in the heap. **What remains:** a callback that changes a table or the outbox encodes that part whole, and every write copies and sends the whole row, which is one value in the store.
