# Control traffic after a mass failure

## Problem

When 420 of 1,200 nodes were cut off, the control loops of each surviving machine took 1.8 cores for 10 s, and all leases lapsed. The simulator showed
why. Gossip reported each lost member 0.6 s before the view removed it, and every node verified every report with pings of its own.

## Decision

A node that holds a lease has a working leader, so it leaves the report to the view. The table counts the control datagrams that one surviving node
sends in the five seconds after the split, as the mean of five nodes in one run.

| Variant | Datagrams | Peak per second |
|---|---|---|
| Before | About 1,950 | 1,230 |
| One new probe per tick, and a census that ends at a lead of two standard deviations | About 550 | 220 |
| Also no gossip or sweep before a verdict, and a large census first waits for the view | About 300 | 110 |

The side without leases still sends about 1,000 datagrams a second for five seconds, because nothing else can tell it of a crash. It starts about a second later than before.

## Wrong guess

The small budget at first also applied to members that are marked dead. After a heal, a returning node took a minute to revive 500 of them,
and `crash-during-splits.yaml` failed in at least 6 of 8 seeds. No small schedule showed it.
