# What a gateway without tokens may do

## Problem

A gateway without tokens was allowed only on loopback, and treated a request without a player as an administrator's. The
operations guide suggested such a gateway for health checks. Behind a stock reverse proxy, which connects from loopback
and rewrites `Host`, an anonymous `POST /v1/admin/drain` was accepted.

## Options

| Option | Why not, or why |
|---|---|
| Detect the proxy by `Forwarded` or `X-Forwarded-For` | nginx adds neither by default |
| Refuse to start without tokens on a node that has a key | Breaks `cluster up`, and proxies that authenticate players themselves and set `Kinetra-Player` |
| Allow operations only on nodes without a key | A cluster on one machine needs no key, and can be behind a proxy too |
| **Operations always need a token** | Chosen. `kinetra cluster` does the same with the cluster key |

The anonymous caller also had the role `admin` in routes, where an application may test it before it grants coins. On a
node with a key it is now a player. `gateway.allow_anonymous_admin` restores the role for `curl` in development.

Health and metrics got a port of their own, because probes and scrapers reach a node from other machines, and a
gateway beyond loopback needs TLS and tokens.

## Bodies

Jackson's switches do not cover `"NaN"`, `1e999` or 200 as a byte: its deserializers accept those before they consult the
coercion settings. A wrapper around the numeric deserializers checks them. Ignoring unknown fields would let a new
client talk to an old server, but would silently drop a field such as a price limit, so it stays a choice of the type.
