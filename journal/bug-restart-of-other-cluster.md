# `cluster restart` restarted another deployment

**Found by** an independent model-run test of the operator's tools.

## Symptom

One seed's address had been reused. The command restarted all nodes of that deployment and none of its own, with status 0.

## Cause

It followed the seed with the highest view number, whatever its cluster.

## Fix

`cluster restart` without a node list refuses seeds of two clusters, as `init` and `recover` do. An independent model-run test of that fix
showed that a lone foreign seed still passed, so `restart` and `upgrade` also compare the configured `cluster_name`.

## Test

`RestartCommandTest.refusesSeedsOfTwoClusters`.

## Cost

The seeds must be corrected first.
