# The binary client protocol

**A design. Only the stamp and watermark of `stream-watermarks.md` are built.** Figures are measured only where that is said.

## Problem

Only JavaScript can connect, and its client has about 1,200 lines of fencing, retry and failover rules that each engine would have to port. In a
model-run trial as a game studio, inputs were lost or applied seconds late in each failover, chat through `publish` lost 37 to 81% of its
deliveries, a banned player stayed connected, and a ten-player update took 750 bytes.

**The rule of this design: a client stores and repeats, and never decides.** It keeps its unconfirmed inputs, the last body of each watch,
and positions that it hands back. A gateway keeps nothing that a client cannot give to the next one. An actor's host decides what was applied.

| Term | Meaning |
|---|---|
| Stream, epoch | One client object, and the number of its connection, as in `StreamStamp` |
| Channel | A client's use of one actor. It has a number, and outlives connections |
| Input | A numbered message on a channel. The first has sequence 1 |
| Session | The record at an actor of one channel's applied inputs |
| Log, cursor | An actor's retained events, and a subscriber's position in them |

## Frames

The endpoint is `/v2/websocket`; `/v1/websocket` stays. Each binary WebSocket message holds one or more whole frames, so that a tick's frames
share a header and a system call. A text message is malformed.

```
frame  = type:u8  length:uint  fields           length counts the fields' bytes, at most 16,384
uint   = unsigned LEB128, at most 10 bytes and below 2^63, in its shortest form
u64    = 8 bytes, little-endian
bytes  = length:uint, then that many bytes
text   = bytes that are UTF-8
rest   = all remaining bytes of the frame
```

A receiver ignores bytes after the fields that it knows, unless the frame ends in `rest`. A client ignores unknown types; a gateway refuses them.
A frame that would be too long is preceded by `PART`s with the same channel, whose bytes come before its `rest`. A channel has one unfinished
frame at a time, and other channels' frames may pass it. Channel numbers start at 1 and are never reused in a stream.

| Type | From the client | Fields |
|---|---|---|
| 0x01 | `HELLO` | `version:uint` (1), `stream:bytes` (16 random), `epoch:uint`, `token:text`, `player:text` (only without tokens) |
| 0x02 | `TOKEN` | `token:text` |
| 0x03 | `PONG` | `ping_id:uint`, `client_millis:uint` |
| 0x04 | `OPEN` | `channel:uint`, `actor:text`, `wants_inputs:u8`, `session:bytes`, `first_unconfirmed:uint`, `fence:bytes` |
| 0x05 | `CLOSE` | `channel:uint` |
| 0x06 | `METHOD` | `method:uint`, `name:text`. It defines a number, from 1, for this connection |
| 0x07 | `INPUT` | `channel:uint`, `sequence:uint`, `confirmed_distance:uint`, `method:uint`, `flags:u8`, `expiry_millis:uint` if flag 2, `body:rest` |
| 0x08 | `REQUEST` | `channel:uint`, `id:uint`, `operation:u8` (0 call, 1 tell, 2 create, 3 lookup), `method:uint`, `body:rest` |
| 0x09 | `WATCH` | `channel:uint`, `is_on:u8` |
| 0x0A | `SUBSCRIBE` | `channel:uint`, `start:u8` (0 off, 1 next event, 2 oldest event, 3 cursor), `log:u64`, `offset:uint` |
| 0x0B | `FOLLOW` | `is_on:u8`, then `index:uint`, `player:text` to the end |
| 0x0C | `LEAVE` | None. The client will connect elsewhere after `GOODBYE` |
| 0x0F | `PART` | `channel:uint`, `rest` |

`INPUT` flag 1 asks for the reply. `confirmed_distance` is `sequence` less the client's first unconfirmed sequence. `REQUEST` is today's
message that is handled at most once, which suits reads. `session` and `fence` are opaque, at most 32 bytes, and empty at first.

| Type | From the gateway | Fields |
|---|---|---|
| 0x41 | `WELCOME` | `caller:text`, `ping_millis:uint`, `max_body_size:uint`, `window_count:uint`, `window_size:uint` |
| 0x42 | `GATEWAYS` | `url:text` to the end, in the order in which to try them |
| 0x43 | `PING` | `ping_id:uint` |
| 0x44 | `OPENED` | `channel:uint`, `session:bytes` |
| 0x45 | `CLOSED` | `channel:uint`, `status:u8`, `message:text` |
| 0x46 | `CONFIRMED` | `channel:uint`, `sequence:uint`. Every input up to it that had no `OUTCOME` was applied |
| 0x47 | `OUTCOME` | `channel:uint`, `sequence:uint`, `status:u8`, `rest`: the reply, or a message |
| 0x48 | `RESULT` | `channel:uint`, `id:uint`, `status:u8`, `rest`, as above |
| 0x49 | `OWNER` | `channel:uint`, `fencing_token:u64`, `fence:bytes`. Later frames of the channel come from it; token 0 means detached |
| 0x4A | `STATE` | `channel:uint`, `sequence:uint`, `body:rest` |
| 0x4B | `DELTA` | `channel:uint`, `sequence_step:uint`, `edits:rest`, against the channel's last body on this connection |
| 0x4C | `POSITION` | `channel:uint`, `log:u64`, `offset:uint`, `is_gap:u8`. The next event has this offset |
| 0x4D | `EVENTS` | `channel:uint`, then `event:bytes` to the end, with consecutive offsets |
| 0x4E | `PRESENCE` | `index:uint`, `is_online:u8`, `status:bytes`, repeated to the end |
| 0x4F | `PART` | `channel:uint`, `rest` |
| 0x50 | `RENEW` | None. The token expires soon |
| 0x51 | `GOODBYE` | `status:u8`, `action:u8` (0 stop, 1 reconnect, 2 reconnect with a new token), `delay_millis:uint`, `message:text` |

| Status | Meaning |
|---|---|
| 0, 1, 2 | `ok`; `ok`, but the reply is no longer retained; `unknown` |
| 16 to 29 | Refused: `unavailable`, `not_found`, `already_exists`, `overloaded`, `too_large`, `unknown_kind`, `malformed`, `start_failed`, `unauthenticated`, `forbidden`, `unknown_method`, `rate_limited`, `internal_error`, `quarantined` |
| 30 to 33 | Refused: `expired`, `state_lost`, `disconnected` by the server, `superseded` by a later epoch. Any higher code is a refusal too |

Input 300 on channel 1, with two earlier ones unconfirmed, method 1 and the body `{"x":1}`, is
`07 0d 01 ac 02 02 01 00 7b 22 78 22 3a 31 7d`: 15 bytes, against 66 for today's `tell` to `match/final`.

**Bodies.** No frame says what a body is, because the route does. `addMethod` reads JSON by today's rules, and `addBinaryMethod` gets the bytes.
Replies, updates and events are JSON unless the kind has `renderBytesWith`. A client's core passes bytes, so the C# and C++ clients need no JSON
library. Route functions get a `RouteCall` with the caller and the actor's name.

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

TCP delivers in order, so the base is the last body written to this connection, and nothing is acknowledged. `Update` caches its delta from its
predecessor, which all clients that keep up share. A client that has skipped updates gets its own delta from the body that its `Subscription` still references,
and those bodies count against `UpdateBudget`; beyond it, the reference is dropped and a `STATE` follows. Each connection starts with a `STATE`.

## Numbered inputs

**The gateway opens a session before the client sends an input, and each input names it. A host applies only the next sequence of a session that it has.**

`StreamStamp` gains a flag, and with it `session`, `sequence`, `first_unconfirmed` and an expiry. The stream id is the hash of the caller, the
stream and the channel. A session's id is the fencing token of the activation that opened it and a counter, so it never repeats.

```
session = stream_id:u64  token:u64  counter:uint  last_sequence:uint  last_use_seconds:uint
          count:uint, then  distance:uint  status:u8  reply:bytes     outcomes from first_unconfirmed on, other than plain ok
```

| An input reaches the actor's turn | The host |
|---|---|
| Its session is missing, or `first_unconfirmed` is above `last_sequence + 1` | Answers that the session has ended |
| `sequence <= last_sequence` | Repeats the recorded outcome |
| `sequence > last_sequence + 1` | Drops it, and names the sequence that it expects |
| It is next, but expired, or the gateway has replaced it by a refusal | Records that refusal, and advances |
| It is next | Runs the handler, records the outcome, and advances. An exception is recorded as `unknown` |

The check runs in the executor, just before the handler, because only there is it atomic with the state. A gateway never refuses an input by itself:
an earlier connection may have delivered it. It forwards the reason without a body, and the host decides. Overload is no outcome; the input waits.

| Actor | Its sessions | An outcome leaves | After a crash |
|---|---|---|---|
| Durable or replicated | In each write, in a new version of `StoredState`'s trailer, also after `deleteState` | Through `OutputGate`, with the write that contains it | The unconfirmed inputs are repeated, and each takes effect once |
| Any other | In memory; a move carries them in its state's header | At the end of the turn | The session has ended, as after a stop. Unconfirmed inputs are `unknown`, and are not repeated |

An input that only calls `setState` is confirmed by the next write, which starts within 0.5 s, or at once if the input asks for a reply. Its
other outputs have left by then, so they can recur after a crash; an effect that must happen once needs `persist` or a durable message. An older state from
`onStateLoss` ends all its sessions. Epochs need not be stored, because the sequence already rejects a stale input; `StreamWatermarks` goes on ordering `REQUEST`s and the JSON protocol.

**The gateway repeats, so that the client does so only after a reconnect.** It holds each channel's unconfirmed inputs, and sends them as one-way envelopes.
The host answers with one `StreamAck` for each gateway and write, which lists sessions, sequences and outcomes, its token and its clock.

| State of a gateway's channel | Event | Action, next state |
|---|---|---|
| `AUTHORIZING` | Grant; denial | Sends the open, or with a session the inputs, `OPENING`; `CLOSED`, and unconfirmed inputs are `unknown` |
| `OPENING` | `StreamAck` | `OPENED`, `FLOWING` |
| `FLOWING` | `StreamAck` | `OUTCOME`s, then `CONFIRMED`, in the next flush to that client or within 50 ms |
| `FLOWING`, `OPENING` | A gap, a refusal, or no answer within a second | `PROBING` |
| `PROBING` | A backoff from 20 ms to 1 s; a new owner of the watch | Repeats only the first input. Its `StreamAck` releases the rest, `FLOWING` |
| Any | The session has ended | `CLOSED` with `unknown` |
| Any | A lasting refusal, such as `not_found` or `state_lost` | `CLOSED` with it; unconfirmed inputs are `unknown` |

**Expiry.** `expiry_millis` is on the client's own monotonic clock, which it also writes into each `PONG`. The client read that value after the gateway
sent the `PING`, which gives the gateway a lower bound on the offset; it keeps the best of the last minute. A `PING` follows `WELCOME` in the same message.
The gateway converts to the host's clock in the same way, from `StreamAck`, and a host that gets another member's time asks for a repeat. So an input can
expire early by two one-way delays, and late only by clock drift, however long a socket, a frozen gateway or a link has held it.

| Rejected | Why |
|---|---|
| No session, and a flag on repeated inputs | Saves a round trip for each channel. But a stalled first copy can reach a crashed actor's successor after its repeat was handled, and is handled twice |
| One sequence for all of a client's actors | A host could not tell a gap from an input to another actor, and one failover would block every channel |
| Sessions in the gateway, or in an actor for each player | They are not atomic with the target's write, and resumption would wait for a frozen node |
| A lifetime in each input, instead of a time | It misses the wait in a socket, which is where inputs became seconds late |
| Deduplication by random ids | No order, and memory for each input instead of each channel |

**Durable messages use the same sessions.** The sender's outbox is the client, with a stream for each receiver, and its host does the gateway's part. An idempotency key
is a stream of one input. Neither can wait for an open, so at a durable receiver sequence 1 opens its own session if its creation time is within half of the retention, and is `unknown` otherwise.

## Events

`context.append(event)` adds to the actor's log, which is a ring with an id and consecutive offsets. The log is kept like the sessions: it is written or moved with the
state, and an event leaves through `OutputGate`. A log that starts without its predecessor takes the activation's token as a new id. A topic is any actor whose route has
`allowSubscribe`. `sendToPlayer` sends to the built-in actor `kinetra.player/ID`, which appends and is durable if there is a store; only that player may subscribe.

- A gateway subscribes once for each actor, beside `Topic`, and encodes each event once into a ring of its own. The host keeps only an offset for each gateway, and sends from its
  log while the link has room, so nothing is queued or dropped.
- A subscriber is an offset into the gateway's ring, and gets `EVENTS` whenever its socket is writable. Behind that ring, the gateway reads from the host's log, one page at a time for each client.
- Behind the host's log, or with another log id, it gets `POSITION` with `is_gap`. A cursor ahead of the gateway's ring waits for it.
- 5,000 subscribers at 100 events a second would be 500,000 writes a second. A connection's events therefore wait up to 40 ms after its last write, which leaves 125,000.

The rejected alternative, a queue for each subscriber, makes a slow client cost memory and cannot resume on another gateway.

**Presence.** 500 watches for each player would be 50 million on a full gateway. Instead 256 built-in actors each hold the players of one hash range. A gateway tells each of them
the changes in its own players and in those that its clients follow, and gets only the latter. All of it is soft state: a gateway sends both sets again to a new activation, and its players go offline when it leaves the view.

## Connections and access

| State of a connection | Event | Action, next state |
|---|---|---|
| `AWAITING_HELLO` | A valid `HELLO` | `WELCOME`, `PING`, `GATEWAYS`; ends this gateway's lower epoch of the stream; `ACTIVE` |
| `ACTIVE` | A fifth of the token's life is left | `RENEW`. A `TOKEN` with the same subject replaces it, and channels that it does not allow are `CLOSED` |
| `ACTIVE` | A drain, no lease, or `LEAVE` | Reads no further request; `DRAINING` |
| `DRAINING` | Requests are answered, and `TellBarrier` has passed | `GOODBYE`, `CLOSING`. Inputs are not awaited, since the client repeats them |
| Any | An expired or revoked token, a malformed frame, a limit, or no `PONG` for `gateway.idle_timeout` | `GOODBYE`, `CLOSING` |
| `CLOSING` | The socket ends, or a timeout | Sends the disconnect messages |

- **Fencing moves to the gateway.** `fence` holds the highest token and update sequence that the client had at the last `OWNER`. The gateway drops what is below it, and asks for a lookup before it
  accepts a lower token, as `fence.js` does today. The client only skips a `STATE` of the same token whose sequence is below its own. The gateway also repeats watches after transient refusals.
- **Disconnection.** `disconnectPlayer` and `revokeGrant` append to the log of the built-in actor `kinetra.revocations`, to which every gateway subscribes. The call is answered when each gateway in the view
  has confirmed that offset. An entry refuses the player's tokens that were issued before it, and is kept for the longest token life. A gateway admits nobody until it has read the entries.
  A broadcast was rejected, because a restarted gateway would miss it. While that actor fails over, a revocation is refused and must be repeated.
- **Grants.** A hook is still asked every `gateway.authorization_interval`, and `false` ends access at once. Without an answer the grant lasts 15 s longer, which is the bound on a failover, and then ends.
- **Tokens.** `gateway.token_jwks_url` and `gateway.token_issuer` add RS256, ES256 and EdDSA through Nimbus JOSE. Workers verify signatures, and a connection then keeps only the expiry and the key's id; today it verifies
  its token every second. An unknown key id causes at most one fetch in 30 s.
- **Services.** The role `service` reaches the token's `kinds`, may create them, has the service rate and cannot administer. For it, a route with `allowServices` takes the kind's own codec as method 0, so `kinetra-client` is typed. The
  body of `METHOD` 0 is the client's schemas, which the gateway compares as a join does.

## The client

| State | Event | Action, next state |
|---|---|---|
| `WAITING` | Its delay is over | Gets a token, connects to the next URL and sends `HELLO`; `CONNECTING` |
| `CONNECTING` | `WELCOME` | Increments the epoch; `READY`. After its first `PONG` it sends, for each channel, `OPEN`, `WATCH`, `SUBSCRIBE` and the unconfirmed inputs |
| `CONNECTING`, `READY` | The socket ends, or is silent for three times `ping_millis` (3 s at first) | Pending requests are `unknown`, and watches are detached; `WAITING` for 20 ms, doubled for each round of the URLs up to 2 s, with jitter |
| `CONNECTING`, `READY` | `GOODBYE` | Pending requests are refused if its status is `unavailable`, and else `unknown`; `WAITING` for its delay, or `STOPPED` |

| Frame | The client's whole reaction |
|---|---|
| `OPENED` | Stores the session. If it had none, it now sends the inputs that waited |
| `CONFIRMED`, `OUTCOME` | Completes and removes those inputs. `OUTCOME`s arrive in sequence order |
| `CLOSED` | Completes the sent inputs as `unknown`, and the unsent ones with the status. After `unknown` it opens a new channel instead, which takes the unsent ones, the watch and the cursor |
| `OWNER`, `POSITION`, `GATEWAYS` | Stores it, and reports a detachment or a gap. It ignores a `ws:` URL while it uses `wss:` |
| `STATE`, `DELTA`, `EVENTS` | Stores the body or advances the cursor, and calls the listener |
| `PING`, `RENEW` | Sends `PONG`; gets a token and sends `TOKEN` |

A new input is refused locally as `overloaded` while the window is full, and as `too_large`. The core has no I/O, thread or clock in any language:
`receive(bytes)`, `handleClose()` and `poll(nowMillis)` go in, and bytes and callbacks come out. So a game pumps it on its main thread, and one file of
frames and expected callbacks tests all four.

## Limits

| Item | Default | Past it |
|---|---|---|
| A WebSocket message; a client's body with its parts | 64 KiB; `gateway.max_request_size` | `GOODBYE`, `too_large`; the client refuses it first |
| Unconfirmed inputs of a connection | 1,024 and 256 KiB, which is 30 s of play | `GOODBYE`, `malformed`; the client refuses them first |
| Held inputs and parts of a gateway | An eighth of the heap | It stops reading from the connections that hold most |
| Inputs and requests | `gateway.player_request_rate`; a reconnect may add one window | Requests are refused; inputs wait, and so fill the window |
| Other frames | 200 a second, after 1,024 at the start | `GOODBYE`, `rate_limited` |
| Channels; methods; followed players | 256; 256; 1,000 | `CLOSED` with `overloaded`; `GOODBYE`; `GOODBYE` |
| Sessions of an actor | 4,096, and 16 for each caller; kept for 10 minutes after their last use, or 7 days for durable messages | The caller's oldest ends; otherwise the open is `overloaded` |
| Retained replies of a session | 4 KiB | Status 1 for a repeated input |
| An event; a log | 15 KiB; 1 MiB, or 64 KiB if it is written to the database | `append` throws; the oldest events are dropped |
| `HELLO` after the handshake | `gateway.request_timeout` | The socket is closed |

Each session adds about 25 bytes to every write of its actor, so a lobby with thousands of clients should use `REQUEST`. Decoders check each length against the remaining bytes before they allocate.

## Where the code goes

| Layer | Keeps | Code |
|---|---|---|
| Durable state | Sessions, the log | `StoredState` version 2, written only under wire version 6; `RestoredActor`, `OutputGate` |
| Executor | Sessions and the log of other actors | `core.actor.InputSessions` and `EventLog`. The stamp becomes part of `Input.Message`, and so of recordings |
| Host's data loop | Watermarks; an offset for each subscribed gateway | `StreamWatermarks`; `EventSender` beside `UpdateSender`; `StreamAck` (61), `Subscribe` (62), `Events` (63) |
| Gateway's data loop | Unconfirmed inputs, host clocks, event rings | `core.data.stream.InputSender` and `EventReader`, without I/O, so that the simulator and durable messages use them |
| Gateway's I/O threads | Channels, fences, delta bases, offsets | `BinaryConnection` beside `WebSocketConnection`, both on `ClientSession`, `Grants`, `Watches` and `FrameWriter` |
| No server dependency | Frames | Module `kinetra-protocol`, for the gateway and `kinetra-client` |

## Build order

| Step | Needs | Work | Done when |
|---|---|---|---|
| 1 | | `kinetra-protocol`, the delta codec, and `clients/conformance/frames.json` with valid and invalid bytes | Both decoders are fuzzed |
| 2 | | `models/inputs.pml`; the stamp's sequence, `InputSessions` and `InputSender` for plain actors; a workload and the checker of S12 | The model fails without the session id, and the search finds planted duplicates |
| 3 | | `EventLog`, `EventSender` and `EventReader` for plain actors | The checker sees each event once, or a gap |
| 4 | | JWKS, the role `service`, `RouteCall`, the longer grant | They work on the JSON protocol |
| 5 | 1 | Split `ClientSession` from JSON; `BinaryConnection` with requests, watches, deltas, fences and renewal | The JavaScript client plays the example game on it |
| 6 | 1 | The C#, C++ and Java cores, one developer each | They pass `frames.json`, and build outside the checkout |
| 7 | 2, 3 | Sessions and logs in `StoredState` and in replication, after fixtures of version 1 | No confirmed input is lost or doubled on real processes. Durable messages can start |
| 8 | 2, 3, 5 | Inputs and events in the gateway and the JavaScript client; the player's log, revocations and presence | 5,000 subscribers miss nothing through a gateway's loss |
| 9 | 6, 7, 8 | One conformance driver, which commands each client over standard input; benchmarks; the reference | All four pass through killed, frozen and draining nodes |

Steps 1 to 4 share no file. The riskiest is 7, which changes a stored format and what a write contains. Nothing above measures the cost of 100,000 connections, or of sessions in a tick's write.
