# Encrypting datagrams

## Problem

Every datagram must be authenticated and encrypted under one shared key, in at most 44 bytes, between 1,200 peers that
restart with empty or old disks and wrong wall clocks. AES-GCM fails completely if a nonce repeats under a key. Probes
cannot wait for a handshake: a random probe usually goes to a peer that the node has not contacted for minutes.

## Options

These were compared on paper; only the last one was built.

| Option | Why not |
|---|---|
| One key, random 96-bit nonces | GCM's limit for random nonces is 2^32 messages per key. The fleet sends that many in minutes, and random nonces give no replay window. |
| One key, address and counter as the nonce | The counter must survive a restart, and the disk is only a hint. |
| A wall clock timestamp in the nonce | A clock that steps back an hour repeats nonces. |
| A handshake per pair (DTLS, Noise) | It gives forward secrecy and full replay protection, but adds a round trip to the first probe of each pair and a second failure detector inside the transport. |
| A random session id per sending loop, with a key derived from it | Chosen. |

The header is 28 bytes: format, key fingerprint, 96-bit session id, source and counter. Its first 22 bytes go into the
key derivation and the rest into the nonce, so GCM needs no associated data. The destination is in the nonce and costs
no bytes. A receiver keeps one expanded cipher per sender, so the steady state has no key schedule and no HMAC.

The counter is per destination. With one counter for all 1,200 peers, a window of 1,984 would cover fewer than two
datagrams to any one of them, and ordinary reordering would look like replay.

## What it does not give

A restarted receiver accepts a recorded datagram once more. That equals a datagram which was delayed across the restart,
and the protocol must survive those anyway (`fast-restart.yaml`).

## Wrong turns

- The first version reported a short or unknown envelope as `malformed` or `incompatible_version`. Those reasons are
  also outputs of the loops, so a replay could not tell who had rejected a datagram, and unauthenticated bytes prove
  nothing about versions. Everything before decryption is now `unauthenticated`.
- The fault decorator was first planned on the sending side. Delayed datagrams would have died with their sender, which
  is the very case that a fast restart must test. It wraps the receiving side.

## The admin endpoint

It needs long responses (recordings), so it is TCP. The JDK's TLS has no pre-shared key mode, and certificates would be
a second secret to distribute. It therefore derives a key from the cluster key and two random values, in 130 lines.
