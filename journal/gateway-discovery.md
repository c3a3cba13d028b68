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

## Presence

A gateway that crashes sends no disconnect message. The alternative to repeating the connect message was to tell actors
about lost members, which would put membership into every application. With repetition an actor needs one timeout, and a
new activation learns of its players within a frame. It also restarts an on-demand match after its host's loss, which the
page used to do by steering four times a second.

## Authorization

A decision per request would double the messages of a game. A WebSocket keeps a decision per actor for 10 s, and renews
that of a watched actor in the background, so inputs never wait for it. While the deciding actor is unreachable, a watch
continues: ending it would disconnect all players during each failover.
