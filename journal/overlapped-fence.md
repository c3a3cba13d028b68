# A fence that runs from the last lease

## Problem

A silent crash cost the eviction timeout and then a whole lease, about 7.5 s, because the fence began with the decision. The target
was 5 s without tolerating shorter pauses.

## Options

| Option | Assessment |
|---|---|
| Shorter leases and timeouts | A 2 s pause would suspend actors or evict their node |
| Only the leader issues leases | It knows every lease, but its crash or pause costs everybody's |
| Acceptors state their latest vouch for any other issuer, as one time | Safe. When the leader crashed at 5% loss, a rival candidate's poll reset that time, and 20 to 50% of failovers took over 5 s |
| One statement per issuer, replaced by that issuer's own record if it accepts too (chosen) | The fence is exact unless a live issuer is unreachable |

An issuer may pass on its own lease, so that a paused member of an exact quorum does not cost the others theirs. Unrestricted, that
lets leases reach the evicted member unseen. It therefore needs vouches from more than two fifths of the view. When the acceptors
are too few to meet every such set, the fence also waits for the leases of all other members.

## Numbers

`crash-detection.yaml` at 1,000 nodes, seed 1: failover fell from 7.55 to 4.48 s, and was 4.72 s after later changes. With the control plane alone, 3 to 100 nodes, 5%
loss and 60 to 300 seeds each, the time from a crash until the fence had passed everywhere was at most 4.76 s, and 4.95 s for the
leader's crash. `fence.pml` holds up to 7 nodes, and each of its nine mutations fails.

## Wrong guesses

- The issuer's own vouch stayed at its previous tally, and echoes that arrived out of order restarted a count. Both only cost time.
- A new leader took over, and a better ranked member replaced it during the ballot. That member now campaigns at once.
