# Only hosts vote

**Problem.** Gateways and embedded callers come and go by autoscaling, and each is a voter. An independent model-run test crashed four
of them, and three healthy hosts stopped until an operator recovered them.

## The rule

The *voters* of a view are its members with the role `host` that are the first of their process, draining ones included. If it has none, or its wire version is below the one that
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

## Several members in a process

| Who votes | Result |
|---|---|
| Every member | A process of 16 cores beside two of one core is a quorum by itself, and its loss stops the cluster (`HOSTS=15 LARGE_PROCESS=3` fails) |
| The oldest member that each process has in the view | An eviction would pass a vote on, and so would have to wait for a quorum of disks. A restart with fewer cores would leave a listed voter missing |
| **The member with index 0** | Chosen. While it alone is out of the view, its process has no vote, as if that had one core and were evicted |

## What building it changed

- **The first host does not wait for its download.** A joiner that never arrives then blocks the cluster, but so does the only host's crash a
  second later, and the same automatic recovery ends both. It joins alone.
- **The last voter removes itself.** The alternative was that all members vote once every host drains, which needs no new transition. But
  gateways that crash just before a full stop would then take the quorum during the hosts' last writes. The session has a state in which it only
  repeats that decision, for about 0.3 s. It waits for draining and overdue members first, so that a full stop ends with a host's disk.
- **The design had missed the path tests.** A member's trials and census drew from all members, and a member must pass 20% of its trials. With 57 of
  60 members crashed, each host would have called itself impaired. They now draw from the voters, as the entry test and the data port's probes do.
- **The checkers** derive the voters themselves, from roles that the view events now carry. They pick the clique among the voters first and then add
  the non-voters with good links to it. Picking it among all members, as before, drops three hosts that four gateways cannot reach, and finds no quorum to judge.
  They now also demand a recovery when only non-voters are missing.

**The cost.** One host with any number of gateways tolerates no failure of that host, where the gateways could evict it before. That host's
names are unavailable either way, but its replacement with a new disk then needs `cluster recover`. Two hosts survive only the loss of the younger.
