# How a client finds other gateways, and the one nearest to its match

## Problem

A page that knew one gateway stayed on "reconnecting" when that node died. And a match's inputs and updates crossed
between machines whenever a player's gateway was elsewhere. Both need a map from members to public URLs on every gateway.

## Options

| Option | Cost |
|---|---|
| A directory actor at which gateways register | One hot name for 1,200 gateways, stale entries after a crash, and an actor that no application asked for |
| Ask the host over the admin port | Nodes would need TCP to each other, which only operators need now |
| Each member's URL in the view | 1,200 distinct profiles, where a view stores equal profiles once |
| **A URL template in the profile** | Chosen. A deployment has one template, so it adds a few bytes, and the view already knows who is alive or draining |

Literal URLs still work, as templates without placeholders.

The nearest gateway is a function of the view alone, so all players of a match pick the same one, and that gateway writes
each update once. The client breaks before it makes: it lets pending calls end, then reconnects. Two open connections
would need two sets of watches and an order between them, to save a few milliseconds once per match. It never follows
advice from TLS to plain text, and does not retry a nearest gateway that it could not reach, as behind a tunnel.

## Keeping the list current

The list came only with `hello`, and replaced the earlier one. A page that connected while other nodes were down, or that stayed on one gateway
while the others were replaced, was stranded when its gateway died.

| Option | Cost |
|---|---|
| Only remember earlier lists | Mends restarts at the same addresses, but not replacement at new ones |
| The client asks every few seconds | 4,000 requests a second on a full gateway, although nothing changes |
| One list for all of a gateway's clients, sent with each view | A failed gateway's clients would all land on the same eight |
| **Each connection gets a new random list when its own is outdated** | Chosen. The check is eight lookups a second in a set that is built once per view |

The client asks for these messages in its `hello`, so other clients never see an unknown `op`. It also keeps 16 former gateways, last in its
order, because each dead one can cost a silence timeout.

The example's page no longer derives its notice from connection events, which come 3 s after a freeze and alternate while the client tries
gateways. It shows one notice when no new frame has come for 500 ms: measured from 0.51 s after the last frame until the match continued, at 3.8 to 4.0 s.

## Presence

A gateway that crashes sends no disconnect message. The alternative to repeating the connect message was to tell actors
about lost members, which would put membership into every application. With repetition an actor needs one timeout, and a
new activation learns of its players within a frame. It also restarts an on-demand match after its host's loss, which the
page used to do by steering four times a second.

## Authorization

A decision per request would double the messages of a game. A WebSocket keeps a decision per actor for 10 s, and renews
that of a watched actor in the background, so inputs never wait for it. While the deciding actor is unreachable, a watch
continues: ending it would disconnect all players during each failover.
