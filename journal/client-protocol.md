# The binary client protocol

`docs/reference/protocol.md` specifies what is built. [Events](events.md) has topics, revocations and presence. Figures are measured only where that is said.

## Problem

Only JavaScript can connect, and its client has about 1,200 lines of fencing, retry and failover rules that each engine would have to port. In a
model-run trial as a game studio, inputs were lost or applied seconds late in each failover, chat through `publish` lost 37 to 81% of its
deliveries, a banned player stayed connected, and a ten-player update took 750 bytes.

**The rule of this design: a client stores and repeats, and never decides.** It keeps its unconfirmed inputs, the last body of each watch,
and positions that it hands back. A gateway keeps nothing that a client cannot give to the next one. An actor's host decides what was applied.

## Frames

The first design had 12 frames from the client and 17 from the gateway. Writing the gateway against it removed these, before any client existed:

| Removed | Why |
|---|---|
| `OPEN`, and one channel for all uses of an actor | A service that calls thousands of actors needed eviction logic. A request now names its actor, and a channel is one watch or one sequence of inputs |
| `METHOD` numbers | They saved about 4 bytes beside 50 of TCP and WebSocket headers, for a table and a limit in each client |
| `CONFIRMED` | An `OUTCOME` confirms all earlier inputs, for one more byte |
| `OWNER` and its opaque fence | A connection that broke between `OWNER` and `STATE` left a new token beside an old sequence. `STATE` has both |
| `PART` from the client | A body has at most 64 KiB |
| A new channel after a session's end | The client had to renumber its inputs. Now an open names its first sequence |
| `uint` up to 2^63 | JavaScript would need a `bigint` for every field |

`Fences` has the rules of the former `fence.js`. It needs nothing from an earlier connection but a watch's last token, because a request that follows a
token is answered by the current owner. An idle connection gets a `PING` each second; [players-per-core](players-per-core.md) has its cost.

## Deltas

```
edits  = edit*                                   afterwards the rest of the base is copied
edit   = copy:uint  token:u8  [more_insert:uint]  [more_shift:uint]  inserted bytes
insert = token >> 4,  plus more_insert if that is 15
shift  = zigzag(token & 15,  plus more_shift if that is 15)
```

An edit copies `copy` bytes from the base's position, appends the inserted bytes, and advances the position by `copy + insert + shift`. The
decoder fails if the position leaves the base, or the result exceeds `max_body_size`. It has about 15 lines and needs no library. The encoder tries the same offset
and three bytes to either side, and only then hashes the base. A body whose delta is no shorter goes as `STATE`. The same class, in `core.codec`, encodes a replicated
actor's changes.

`java journal/client-protocol/DeltaSizes.java` measured these mean bytes for each tick, over 3,000 synthetic ticks of ten players who each have an id, x, y and a score.
In parentheses are the encoder's microseconds in the fastest of five passes, in one run on JDK 17 on a heavily loaded machine. It checks each delta of the last column by decoding it.

| Body | Whole | Deflate, one stream | Deflate, base as dictionary | Same offset only | **Edits** |
|---|---|---|---|---|---|
| JSON, integers | 528 | 81 (28) | 82 (18) | 137 (4) | **73** (4) |
| JSON, 2 decimals | 588 | 117 (31) | 116 (21) | 194 (3) | **130** (5) |
| The same, half of the players move | 589 | 71 (22) | 73 (17) | 114 (2) | **68** (3) |
| The same, all move, with joins and sorting | 580 | 118 (31) | 117 (21) | 200 (4) | **134** (5) |
| JSON, whole doubles | 814 | 253 (55) | 241 (30) | 685 (10) | **374** (17) |
| Binary, float32 | 244 | 100 (19) | 101 (17) | 95 (4) | **95** (7) |
| 4 KiB, a twentieth changes | 4,096 | 369 (75) | 369 (52) | 303 (4) | **303** (8) |
| 4 KiB, all changes | 4,096 | 4,096 (145) | 4,096 (111) | 4,096 (22) | **4,096** (65) |

- Today's message adds about 97 bytes to the whole body, and a `DELTA` about 9. So the first three rows shrink 7.6, 4.9 and 8.9 times, and a binary body 6.6 times against
  the second row. **The target of a fifth is just missed with two decimals when everyone moves, and clearly (2.4 times) with whole doubles.** Deflate misses the latter too (3.6).
  The guide must tell games to round positions. The trial's 750 bytes were not kept, so these bodies only resemble them.
- A deflate stream is `permessage-deflate`. It is encoded for each client, not once for a match, and zlib's defaults hold 256 KiB for each connection.
- A dictionary is encoded once, and is up to a third smaller on digits. It takes two to six times as long, is larger on binary states, and needs
  `inflateSetDictionary`, which neither browsers nor .NET Standard have. Zstandard would be a dependency in each client, and was not measured.
- Comparing equal offsets fails on JSON, because one longer number shifts the rest. A structural JSON patch cannot serve opaque bodies or replication.
- The last row is the encoder's worst case. It should give up once half of the bytes are inserted.

TCP delivers in order, so the base is the last body written to this connection, and nothing is acknowledged. `Update` keeps its last delta, which all
clients that keep up share. Bases from 4 KiB on count against a sixteenth of the heap, and a body over 256 KiB always goes whole.

## Numbered inputs

**The gateway opens a session before the client sends an input, and each input names it. A host applies only the next sequence of a session that it has.**
`NumberedInput` checks that in the actor's turn, where it is atomic with the state. A gateway never refuses an input by itself, because an earlier connection
may have delivered it: it sends the refusal in place of the message, and the host decides.

| Choice | Rejected | Why |
|---|---|---|
| A session, opened first | A flag on repeated inputs | A stalled first copy can reach a crashed actor's successor after its repeat was handled. `MUTATE_NO_SESSION_ID` in the model shows it |
| A sequence for each actor | One for each client | A host could not tell a gap from an input to another actor, and one failover would block every channel |
| Sessions in the actor's state | In the gateway, or in an actor for each player | They would not be atomic with the write, and resumption would wait for a frozen node |
| Each transmission is a request | One-way envelopes and a batched `StreamAck`, as first designed | Requests already have moves, overload, and an end at the host's eviction. So `InputSender` has no timeout and needs no message type. It costs a reply of about 10 bytes for each input |
| The client resends after a session's end | The gateway opens a new session by itself | A frozen gateway would take an input for unapplied that its successor had delivered |
| A time on the client's clock | A lifetime | It misses the wait in a socket, which is where inputs became seconds late |

**What a session's end costs.** The design made every unconfirmed input `unknown`, also the first one after a plain actor had merely stopped. `InputSender` knows which
transmissions were certainly not handled, and `BEGIN` says which inputs earlier connections had. If none is in doubt, all continue in a new session.

**Durable actors.** Sessions are version 3 of `StoredState`'s trailer, about 30 bytes each, and a replicated actor's copies carry the same bytes.

- A write for each input would multiply a match's copies by its players. An input without an output therefore waits for the next write, at most 0.25 s, and nothing else waits for it.
  The design let an input's outputs leave first, so that they recurred after a crash. They now wait.
- A handler that throws leaves nothing to write, so its successor would get the same input for ever. The host answers `FAILED`, and the gateway replaces the input by `unknown`.
  An input that only makes the write or a later callback fail is replaced after it was alone in three failures.
- `deleteState` ends the sessions, against the design. Nothing would ever remove a row that only sessions kept, so each finished match would leave one.
- A host says that a session has ended only after a write, because a duplicate under `available` may simply lack it.

**Expiry.** The client reads `client_millis` after the gateway sent the `PING`, and the gateway reads its clock after the host wrote its own into an answer. Each gives a lower bound on an
offset, and `ClockBound` keeps the best of the last minute. A host that gets another activation's time asks for a repeat. So an input is late only by drift, however long anything has held it.

**Evidence.** `models/inputs.pml` holds with two crashes, and fails without each of five rules. `workload.inputs` runs clients that stall, change their node and leave stale senders behind.
`InputChecker` finds three planted bugs: a repeat that is applied, a confirmation before its write, and an input that opens its own session.
On five real nodes with PostgreSQL and default settings, 90 JavaScript clients sent 15 inputs a second each through a freeze, two kills and a drain, on three cores of a heavily loaded machine. In that one run,
durable and replicated actors kept each of 56,140 confirmed inputs once and in order, 277 expired, and none was `unknown`. Plain actors had 611 `unknown`, none of them in the drain.
The first 200 seeds had one failure, which was the workload's: after a merge the cluster had wire version 4, where a gateway refuses inputs and the simulated one waited.

## Access

- **Grants.** An authorizer's failover froze healthy matches. A grant whose renewal has begun now lasts 1.5 intervals longer, 15 s by default, until the hook says no. So a ban that coincides with that
  failover takes up to 25 s instead of 10. Renewing earlier was rejected, because it multiplies the hook's load and still covers less than a failover's bound.
- **Issuers' tokens.** Nimbus reads the key set, and the existing library verifies, so the claims have one reader. EdDSA would need a third library. An issuer's token cannot be `admin` or `monitor`, since identity
  providers use the claim `role` for their own purposes. Signatures are verified on the I/O threads, against the design; that cost is not measured. A connection now keeps a `Credential` instead of verifying its token each second.
