# Replaying an hour of the fleet

## Problem

330 s of 1,200 nodes took 200 s to replay, so an hour would take 36 minutes. Only reading and re-execution were parallel.

## Where the recordings come from

No machine here runs 1,200 processes for an hour. The simulator now calls the same observer as a real node, so the real recorder writes
real files in virtual time (`recordings simulate`). That also gave the tests faults that are known exactly.

## Parallel streams

One thread merged all loops, because a receipt had to wait for its send. Now a fixed point is computed first: each process gets a sparse list of
floors, by which a receipt that the clocks' error would put before its send is postponed. With those times, up to 96 streams are written
independently. Tasks start longest first, since the lease issuer's recording is twenty times an ordinary node's.

## A clock that was held fixed

The first hour gave 2,733 delays of about 20 ms that nobody had injected, and the fixed point above ran for over a minute without ending. The least-squares
sweeps held the first clock fixed, and over an hour of drift the other 1,199 move towards it only slowly, as one mass. Five nodes over a minute
never showed it. No clock is fixed now; the median wall clock anchors the result afterwards.

That left a third of all receipts about 1 ms before their sends. The pairs were sampled by the sum of two hashes, which links each process only to a band
of others, so corrections crept around a ring. Hashing the sum gives a random graph, and 563 early receipts instead of 16 million. The fixed point now revisits only
those. A few wrongly paired copies form a cycle, which the limit on its rounds ends.

## Periods

Choosing segments by their wall clock fails on the machine whose clock is wrong, and aligning first would read everything. The ends of the
recordings of running nodes are simultaneous whatever their clocks say, so aligning only the last segments gives each machine's skew.

## Links and seconds

A fault for each lost datagram underestimates loss: a rerun probes other links in that second. A new fault type with a table of links would
hide from the checkers what happened, and from a reader too. The scenario therefore uses ordinary faults: the measured value where a link
carried something in a second, and the period's average where it did not. That grows with nodes times seconds, hence the limit of 20,000.

## The viewer

An index of which pairs talk when would have added about 260 MB to the hour's trace and time to every simulation. Blocks are independent, so
the search for a rare pair, or for one name's requests, runs over them on all cores instead, and the page asks for its next rows earlier.
