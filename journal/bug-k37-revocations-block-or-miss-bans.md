# Revoked grants blocked bans, and a revocation could miss a gateway or a client (K37)

**Found by** an independent, model-run test. The other two faults were known.

## Revoked grants filled the list

At 100 `RevokeGrant` a second, every ban was `overloaded` after 80 s. A ban was compared with the size of all entries, and each grant stayed for 2 minutes.

Bans and the brief entries now have a limit each. Beyond 32 KiB of brief entries, the revoked grants that every gateway has confirmed are dropped, because a later
connection has no grants. That also keeps each write short.

## A crash during a database outage lost a gateway's registration

The successor restored a list without that gateway, and answered revocations that the gateway had not applied.

The reply to a `Confirm` now says whether the registration is saved. Until it is, the gateway serves players only for 1 s after sending a `Confirm` that was answered,
and then closes their connections. A new activation answers no revocation for 1.5 s. The very first registration is persisted, so a new cluster does not wait.
No message or stored type has changed: an unsaved gateway is named among the suspects, which makes a gateway of 0.4.0 poll, though without the lease.

| Rejected | Why |
|---|---|
| A registration waits for the store | No gateway could start during an outage |
| The successor rebuilds the list from the view | It needs a report from every node, also from those without a gateway, and a new wire version |
| A lease of 3 s | The first revocation after each move or failover would outlast `actor.request_timeout` |

## A `Disconnect` missed a JSON client between two gateways

That protocol had no ticket. The result of `hello` now has one, which the next `hello` returns, as the served client of 0.3.0 does. A `hello` with an `epoch` above 0
and no ticket is a reconnect from an unknown time, so a `Disconnect` of the last 2 minutes refuses it (`RevocationTest.disconnectsAJsonClientThatReconnectsWithoutItsTicket`).
That also stops such a client if it began after the `Disconnect`, and reconnects within those minutes.

A `hello` with neither cannot be stopped without a ban. It has the bytes of a new login, which a `Disconnect` without a ban must admit: take one run in which the
old client reconnects, and one in which it ends and a new one starts with the same token. The gateways read the same in both.

## Test

`RevocationOutageTest.acceptsABanBehindAnyNumberOfOtherRevocations` and `stopsTheGatewayBeforeAnAnswerIfTheHostCrashesDuringTheOutage`, and
`RevocationTest.disconnectsAJsonClientThatIsBetweenTwoGateways`; all fail on the parent commit. `UnsavedRegistrationTest` covers the closing of connections.

The second replaces an expected failure, which required `unknown` for a gateway that never spoke again. Such a gateway now stops serving, so the answer is right.
The new test runs a real follower, and requires that it has stopped when the answer arrives, and has the revocation when it serves again.

## Cost

- After a move or a failover of the actor, revocations are applied at once, but answered up to 1.5 s later.
- A gateway that has joined during an outage serves no player while the actor is unreachable. If the actor's host crashes, that lasts until the database returns.
- Disconnections without a ban are limited to about 7,000 in 2 minutes. That was 15,000 without any ban, and 3,800 beside a full list of bans.

## A list that had never been saved

A second, model-run review found that these tests had gained a saved revocation in their setup. If only a read had preceded the outage, the first registration was a `persist`,
which held every reply, so a gateway that joined did not serve. The activation now persists the initial state at its start, directly after the load that has reached the store.
`UnsavedRevocationOutageTest` runs every case with that setup; four were expected failures. It costs one write in a new cluster.
