# Only hosts vote (a design; not built)

**Problem.** Gateways and embedded callers come and go by autoscaling, and each is a voter. An independent model-run test crashed four
of them, and three healthy hosts stopped until an operator recovered them.

## The rule

The *voters* of a view are its members with the role `host`, draining ones included. If it has none, or its wire version is below the one that
introduces this rule, they are all its members. A quorum is more than half of the voters, or half with the oldest voter. Only voters lead,
issue leases, vouch, accept and witness a silence. The others get views and leases, report their completions and are evicted as before.

The voters are a function of the view alone. Each view has its own Paxos instance among the voters of its parent, so any change of them,
the upgrade included, is as safe as a join.

| When the last host leaves | Result |
|---|---|
| It stays in the view, as the last member does today | The gateways lose their leases, and a host with a new disk needs an operator. Rejected: hosts that scale to zero are normal |
| The view has no voter | It can have no successor (`MUTATE_NO_VOTERS_WITHOUT_HOSTS`) |
| **All members vote until a host joins** | Chosen. The old outage remains only while nothing is hosted |

## The model

`models/views.pml` has `HOSTS` and `UPGRADE_VIEW`. Non-voters still promise, accept and vouch there, and are only not counted.

| Case | Result |
|---|---|
| Three hosts and an older gateway; two hosts and two gateways | Holds, in 1,613,465 and 1,568,401 states |
| The last host leaves; the first host joins; the upgrade | Holds over two decisions, in 9,038, 605,584 and 15,418 states |
| A non-voter's answer counts against the number of voters | Fails |
| An upgraded node applies the rule before a view has activated it | Fails |
| The eviction of a non-voter sets no fence | Fails |

`recovery.pml` needs no change if its members are read as the voters: a recovery waits only for those, and its fence covers the others'
leases. Its rule then demands that a quorum syncs every proposal that brings in another *voter*, also the one that removes the last host.
A gateway's admission needs no disk. `fence.pml` and `silence.pml` were not extended; that non-voters only hold leases there is an argument on paper.

## What the code needs

| Place | Change |
|---|---|
| `View`, `Quorums`, `Ranking` | The voter count and the oldest voter, computed once for each view. Non-voters have no rank |
| `Proposer`, `Issuer`, `Election`, `FenceTracker`, `SilenceDetector` | Count voters. Decisions still reach every member, and settling still waits for all |
| `ChangeQueue` | The limits on joins and leaves for each view count voters. The first host joins alone and is then the only voter, so its admission must wait until it has downloaded the view, or a joiner that never arrives blocks the cluster |
| `Drain` | A draining host leads while only non-voters stay, and nobody else can remove it. It must propose its own removal, which a leader never does today |
| `StateStore`, `RecoveryCondition`, `StateReport` | List and count voters. A full stop is a view in which every voter drains and no other member stays. A recovery's founders include a host if one answers |
| Under `available` | A side of non-voters alone does not form, because it could serve no name. Sides are ordered by their hosts |
| The checkers | Their quorum of the ground truth counts voters, from the roles in the view events |

**The cost.** One host with any number of gateways tolerates no failure of that host, where the gateways could evict it before. That host's
names are unavailable either way, but its replacement with a new disk then needs `cluster recover`. Two hosts survive only the loss of the younger.
