# Behind a reverse proxy, a gateway without tokens let anyone act as any player (K35)

**Found by** an independent, model-run test.

## Symptom

A request with `X-Forwarded-For` and `Kinetra-Player: ann`, and without a token, changed Ann's saved state. The manual only warned of it.

## Cause

A gateway without tokens may bind only loopback, and checked only `Host` and `Origin`. A proxy connects from loopback and rewrites `Host`.

## Fix

[The earlier decision](gateway-defaults.md) rejected two checks because neither suffices alone. Both now apply.

- Without tokens, a request or upgrade with `Forwarded`, `Via`, `X-Real-IP` or an `X-Forwarded-` header is `forbidden`.
- A proxy need not add a header. So a node with a cluster key refuses to start such a gateway without `gateway.development_mode`, before it joins.

Every gateway without tokens is therefore in development mode, and `Authenticator` has lost that flag. One case cannot be told from a developer: a node
without a cluster key, so on one machine, behind a proxy that rewrites `Host` and adds no header. Its requests have the same bytes and source address as a local one.

## The remaining case: tried, and still open

nginx is the common proxy that adds no header. With a plain `proxy_pass` it sends HTTP/1.0 with `Connection: close`, which is redundant in that version. That is now `forbidden`
too (`SecurityTest.refusesTheRequestOfAProxyThatAddsNoHeaderButSpeaksHttp10`). A proxy that speaks HTTP/1.1 still passes (`ProxiedRequestTest`, an expected failure).

| Design | Why not |
|---|---|
| Every gateway without tokens needs `gateway.development_mode` | The only complete fix, since the requests are equal. It stops both ways to start a gateway that the manual of 0.4.0 gives: `kinetra node --gateway-bind`, and `Gateway.builder().start(node)` |
| Serve only sockets of the node's own user | Linux only; `/proc/net/tcp` costs each connection a scan of all; a proxy of the same user passes |

## Test

`SecurityTest.refusesForwardedRequestsOnlyWithoutTokens`, and `servesClientsOfAKeyedNodeWithoutTokensOnlyInDevelopmentMode`. The latter replaces the test of an
anonymous client's reduced rights on a keyed node, which now gets no gateway at all. Both fail on the parent commit.

## Cost

A node with a cluster key and a gateway without tokens needs a token key or `config.gateway.development_mode=true` before its upgrade. The soak test and the
independent check are such local clients, and set it. A proxy that authenticates players itself must issue tokens.
