# Anonymous callers were administrators (F35)

**Found by** a reading of the journal for the list of known bugs.

## Symptom

On a node without a key file, or under `cluster up`, a gateway without tokens gave a request that named no player the role `admin`. A reverse proxy makes
every client such a caller. It passed an application's test of the role, and bypassed its authorizers.

## Cause

One role carried both the conveniences of development and the trust of the application.

## Fix

Only `gateway.allow_anonymous_admin` gives the role. `cluster up` and a node without a key file keep the conveniences: the anonymous player may create an
actor that its authorizer admits and sees its host, and clients see exceptions. `cluster up` has a key file, so it marks its nodes with
`gateway.development_mode`.

Removing the conveniences too would break the documented `curl -X PUT` of 0.2.0. Behind a proxy, the clients of a development node therefore still have them.
Two ways to recognise a proxy were rejected on paper: nginx adds no forwarding header by default, and finding the peer's user in `/proc/net/tcp`
reads every socket of the machine for each connection.

F35 also says that a restarted node accepts a recorded datagram once more. Its cipher does, but the protocol then rejects it, since it names the
previous generation. `RepeatedDatagramTest` shows that for one-way messages, and passed without a change.

## Test

`AnonymousRoleTest.treatsAnAnonymousCallerAsAPlayer` fails on the parent commit.

## Cost

A development script that needs the role must set `gateway.allow_anonymous_admin`.

## Follow-up

An independent model-run test found that 0.2.0 refused the new key in the file of `cluster up`, which prevented a rollback. It is now a command-line argument.
