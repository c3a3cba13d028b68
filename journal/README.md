# The journal

Each file records one design decision: the problem, the options with their measurements, and what went wrong. An entry describes
the code of its time, so its figures and class names can be outdated. The [docs](../docs/internals/architecture.md) describe the
present.

Each `bug-*.md` records one bug: who found it, how it showed, its cause, its fix, its test and its cost.
[expected-failures](expected-failures.md) describes the tests of bugs that are still open.

| Commit | Build |
|---|---|
| 4a15b17 | [The baseline](baseline.md), with which speed is compared |
| 9bdd085 | Release 0.1.0, first build |
| 5c0f94f | Release 0.1.0, second build |
| 40f2d225 | Release 0.2.0 |
| 487b573f | Release 0.3.0 |
| fab154de | Release 0.4.0 |

## Membership and ownership

| Entry | Decision | Does it hold? |
|---|---|---|
| [failure-detection](failure-detection.md) | A node marks a member dead only after its own probes fail | Yes; [membership-rule](membership-rule.md) replaced its lossy and lagged states |
| [probe-selection](probe-selection.md) | Rounds are permutations, and a silent member starts a sweep | Yes; [membership-rule](membership-rule.md) replaced its pacing |
| [view-consensus](view-consensus.md) | One single-decree Paxos for each view | Yes; [membership-rule](membership-rule.md) replaced its evidence for evictions, and [automatic-recovery](automatic-recovery.md) its recovery |
| [membership-rule](membership-rule.md) | Rounds that a quorum echoes decide evictions | Yes; [readiness](readiness.md) replaced its tests of a node's health |
| [readiness](readiness.md) | One verdict and one probation, held by the node | Yes |
| [marginal-members](marginal-members.md) | A late control loop is an impairment, and relays probe the members that the leader finds silent | Yes |
| [leader-hand-over](leader-hand-over.md) | Standbys continue the leader's count, and a degraded leader yields | Yes |
| [mass-failure-traffic](mass-failure-traffic.md) | A node with a lease leaves a failure to the view | Yes |
| [leases](leases.md) | Leases pass through one issuer | Yes; the next two entries replaced its votes at several ranks |
| [leader-election](leader-election.md) | The view alone ranks the candidates | Yes; [leader-hand-over](leader-hand-over.md) extends it |
| [overlapped-fence](overlapped-fence.md) | The fence runs from the evicted member's last lease | Yes |
| [available-policy](available-policy.md) | Both policies share one protocol | Yes |
| [merging-sides](merging-sides.md) | A member tests its paths to another side before it leaves its own | Yes |
| [heal-pacing](heal-pacing.md) | The traffic of a split and its heal is paced | Yes, except for the pacing of join requests |
| [automatic-recovery](automatic-recovery.md) | Member ids on disk let a cluster recover by itself | Yes; [full-stop-keeps-members](full-stop-keeps-members.md) replaced its five-minute window |
| [restart-without-lease-wait](restart-without-lease-wait.md) | A file lock proves that a predecessor has ended | Yes |
| [exit-witness](exit-witness.md) | A shell reports the end of its JVM, and the view needs no fence | Yes, but a paused member delays it |
| [wire-layouts](wire-layouts.md) | A message's record defines its bytes | Yes |
| [wire-versions](wire-versions.md) | The view holds the active wire version | Yes |
| [zones](zones.md) | A profile holds the zone, over which ranks and backups are spread | Yes |
| [confirmed-recovery](confirmed-recovery.md) | An operator confirms the dead, and a recovery begins an epoch | Yes |
| [lost-quorum-without-disks](lost-quorum-without-disks.md) | Its survivors' states are refused, and have every confirmed change | Yes |
| [full-stop-keeps-members](full-stop-keeps-members.md) | Nodes that stop together stay members on disk | Yes |
| [only-hosts-vote](only-hosts-vote.md) | Members without actors count in no quorum | Yes |
| [max-pause](max-pause.md) | The view holds one value, from which the failure timeouts derive | Yes |
| [comparing-members](comparing-members.md) | A host's faults are judged against its peers' | Yes |

## Names, actors and moves

| Entry | Decision | Does it hold? |
|---|---|---|
| [registry-rebuild](registry-rebuild.md) | A new primary rebuilds its shards from the hosts | Yes; the next entry narrowed its barrier |
| [failover-without-bystanders](failover-without-bystanders.md) | A view settles for each primary, and waits only for entries | Yes |
| [slow-start](slow-start.md) | A new process takes its shards in steps | Yes |
| [rolling-restart](rolling-restart.md) | A former primary hands over its taken names, and a new process warms up | Yes |
| [message-order](message-order.md) | The caller keeps the order across a route change | Yes |
| [endings](endings.md) | Moves and stops are one mechanism, which waits for one actor's output | Yes |
| [held-messages](held-messages.md) | A sender keeps accepted one-way messages through failovers and stalls | Partly: a stall of over 10 s still drops a few |
| [forwarding](forwarding.md) | A primary forwards requests to the host | No: removed, with no measured gain in CPU time |
| [moves](moves.md) | Each actor moves by itself, to any node | Yes; [endings](endings.md) replaced its wait for the whole node's output |
| [placement](placement.md) | Sampled traffic and a cost model decide moves | Yes |
| [anchors](anchors.md) | An actor starts beside its anchor, or beside the restarted actor that calls it | Yes; a machine that is saturated by ticks still fails its names |
| [actor-executors](actor-executors.md) | The data loop owns the mailboxes, and slow turns run on workers | Yes |
| [derived-codecs](derived-codecs.md) | Derived codecs are compiled, not interpreted | Yes |
| [type-contracts](type-contracts.md) | A joiner compares its schemas with the members' | Yes |
| [typed-state](typed-state.md) | A state is judged by its types, and never patched | Yes |
| [drain-state-machine](drain-state-machine.md) | A commanded drain fails instead of destroying | Yes |
| [bounded-turns](bounded-turns.md) | No turn grows with a node's actors | Yes |
| [drain-rate](drain-rate.md) | What limits a large node's drain | The speed target was missed |

## Network and overload

| Entry | Decision | Does it hold? |
|---|---|---|
| [link-acks](link-acks.md) | The acks of replies wait | Yes |
| [link-congestion](link-congestion.md) | A link's window tolerates random loss | Yes |
| [path-mtu](path-mtu.md) | A link has two datagram lengths | Yes; it now changes length only on evidence |
| [retry-budget](retry-budget.md) | Probes are budgeted for each machine | Yes |
| [load-shedding](load-shedding.md) | Senders shed load by their round trips | No: replaced by [admit-share](admit-share.md) |
| [admit-share](admit-share.md) | The receiver measures its backlog, and the senders refuse | Yes |
| [request-deadlines](request-deadlines.md) | A request ages in every queue | Yes |
| [slow-machine](slow-machine.md) | A backlog in the mailboxes also lowers the admit share | Yes |
| [shared-datagrams](shared-datagrams.md) | A separate process bundles a machine's datagrams | No: replaced by [machine-routers](machine-routers.md) |
| [machine-routers](machine-routers.md) | Some nodes of a machine forward for the others | Yes; [admit-share](admit-share.md) changed when one is replaced |
| [shared-memory](shared-memory.md) | A ring for each pair of nodes on a machine | Yes |
| [datagram-encryption](datagram-encryption.md) | Session keys without a handshake | Yes |

## Speed and footprint

| Entry | Decision | Does it hold? |
|---|---|---|
| [data-socket](data-socket.md) | A native socket that batches system calls | Yes |
| [sparse-traffic](sparse-traffic.md) | A loop with sparse traffic wakes once per interval | Yes |
| [saturated-throughput](saturated-throughput.md) | A batch's cache misses overlap | Yes, with one prefetcher |
| [request-path](request-path.md) | One prefetcher, and where a request spends its time | Yes; the speed target was missed |
| [request-path-redesign](request-path-redesign.md) | A batch in place of mailboxes, and one object per call | Yes; the speed target was missed again |
| [latency-budget](latency-budget.md) | Batch intervals from a latency budget, and messages encoded in place | Yes; one of two speed targets was missed |
| [direct-turns](direct-turns.md) | Idle actors run straight from the batch; where a request spends its time now | Yes; the speed target was missed a fourth time |
| [node-cores](node-cores.md) | One process runs a member for each core | Yes |
| [node-footprint](node-footprint.md) | Small JVM options, and a warm-up before joining | Yes; [cold-start](cold-start.md) added a class archive |
| [fleet-cpu-time](fleet-cpu-time.md) | Cheaper compilation and lower priorities on crowded machines | Yes |
| [fleet-compilers](fleet-compilers.md) | Crowded machines keep both compilers | Yes |
| [shard-transitions](shard-transitions.md) | A joiner's actors and their callers' routes move together | Yes |
| [fleet-faults](fleet-faults.md) | What the busy fleet showed, and every run | Yes |
| [fleet-anchors](fleet-anchors.md) | The busy fleet with anchors, 40 processes, and a lost zone | Yes |
| [fleet-time](fleet-time.md) | Where the time goes on 40 machines, beside its limits | Yes |
| [fleet-time-0.5.0](fleet-time-0.5.0.md) | The same before and after the next six changes, and each target | Yes |
| [anchor-routes](anchor-routes.md) | A first attempt goes to the anchor's host | Yes |
| [direct-sends](direct-sends.md) | Processes send directly where a router would not batch | Yes |
| [local-targets](local-targets.md) | An actor remembers the local actors that it tells | Yes |
| [timer-backpressure](timer-backpressure.md) | Actors' timers are released as fast as the loop runs them | Yes |
| [saturation-relief](saturation-relief.md) | A saturated loop moves groups to members with spare time | Yes |
| [failover-time](failover-time.md) | Restarts of lost names have a budget of their own | Yes |
| [store-cost-of-starts](store-cost-of-starts.md) | A replicated start writes only what has changed | Yes; the target was missed |
| [repair-window](repair-window.md) | A repair's window follows the link's queue | Yes |
| [external-faults](external-faults.md) | Faults from outside on the busy fleet, and an upper bound on clock errors | Yes |
| [open-failures](open-failures/README.md) | The schedules that still fail | No decision |
| [cold-start](cold-start.md) | An automatic class archive, and compilers at a lower priority | Yes |
| [baseline](baseline.md), [fleet](fleet.md), [fleet-prediction](fleet-prediction.md) | Measurements of earlier builds | No decision |
| [fleet-under-load](fleet-under-load.md) | Why 0.1.0 did not recover on 40 busy machines | Answered by [admit-share](admit-share.md) and [failover-without-bystanders](failover-without-bystanders.md) |

## State, clients and operations

| Entry | Decision | Does it hold? |
|---|---|---|
| [checkpoint-claims](checkpoint-claims.md) | A write needs a claim, and a state carries its schema | Yes; [store-faults](store-faults.md) added the claims of moved states |
| [store-epoch](store-epoch.md) | The view and the store record one epoch | Yes |
| [replication](replication.md) | Each host has two backups, recorded in the view | Yes; the next two entries complete it |
| [replica-copies](replica-copies.md) | How pairs are chosen, and records copied | Yes |
| [replication-ledger](replication-ledger.md) | A row in the store tells a lost state from an absent one | Yes |
| [replication-cost](replication-cost.md) | A change allocates no state, holders patch in place, and ticks batch fully | Yes |
| [store-witnesses](store-witnesses.md) | Members witness how far the database has written | Yes |
| [restart-pacing](restart-pacing.md) | Restores are paced by the memory that they hold | Yes; the speed target needs more than three cores |
| [durable-actors](durable-actors.md) | Outputs wait for their write, and reminders are part of the state | Yes |
| [store-faults](store-faults.md) | The store is safe behind poolers, standbys and locks | Yes |
| [gateway](gateway.md) | Clients call declared methods, and slow ones skip updates | Yes |
| [stream-watermarks](stream-watermarks.md) | An actor's host enforces a client's order | Yes |
| [exact-numbers](exact-numbers.md) | A number arrives exactly or is refused | Yes |
| [durable-messages](durable-messages.md) | An outbox in the checkpoint, with sessions that open and close without a clock | Yes |
| [actor-listing](actor-listing.md) | Listing through the admin endpoints | Yes |
| [tracing](tracing.md) | A trace travels in the stamp, and the SDK stays outside the core | Yes |
| [async-results](async-results.md) | Composable results on top of callbacks | Yes |
| [actor-test-kit](actor-test-kit.md) | Real activations without a cluster | Yes |
| [client-protocol](client-protocol.md) | Binary frames, deltas and connections that resume | Yes |
| [events](events.md) | Topics, revocations and presence as ordinary actors | Yes |
| [players-per-core](players-per-core.md) | The gateway against Colyseus and Netty | Yes; twice Colyseus is missed |
| [clients](clients.md), [java-and-cpp-clients](java-and-cpp-clients.md) | Thin clients, and one conformance suite | Yes |
| [gateway-calls](gateway-calls.md) | What a WebSocket call may cost | Yes |
| [gateway-defaults](gateway-defaults.md) | A gateway without tokens cannot administer a cluster | Yes |
| [gateway-discovery](gateway-discovery.md) | One URL template gives every member's gateway | Yes |
| [application-libraries](application-libraries.md) | An application's libraries load child-first | Yes |
| [deploy-watch](deploy-watch.md) | A rolling restart tries a few actors on each node | Yes |
| [histograms](histograms.md) | Plain arrays count every event | Yes |

## Simulation, checking and replay

| Entry | Decision | Does it hold? |
|---|---|---|
| [simulator-design](simulator-design.md) | Event order and random streams do not depend on threads | Yes |
| [simulator-speed](simulator-speed.md) | An idle thread runs any partition that is behind | Yes |
| [simulator-prefetching](simulator-prefetching.md) | Prefetching, and an adaptive thread count | Partly: its prefetchers showed no gain and were removed |
| [light-load](light-load.md) | One hot actor turns on neither routers nor surveys; the recorder writes large blocks | Yes |
| [workload](workload.md) | Faults and churn follow from the seed before the run | Yes |
| [socket-harness](socket-harness.md) | The receiver applies network faults on real processes | Yes |
| [search](search.md) | Generated faults aim at the protocol's roles | Yes |
| [trace-format](trace-format.md) | Separate streams that survive SIGKILL, with an index | Yes |
| [checkers](checkers.md) | One streaming set of checkers for both transports | Yes; the next entry replaced its excuses |
| [bounded-excuses](bounded-excuses.md) | Bounds, not exemptions, explain failed calls | Yes |
| [sampled-checking](sampled-checking.md) | High loads trace a sample of names | Yes |
| [one-way-checking](one-way-checking.md) | Sampled messages are followed by id, and others by sums | Yes |
| [parallel-check](parallel-check.md), [actor-export](actor-export.md) | Stored traces are read on all cores | Yes |
| [durability-check](durability-check.md), [independent-streams](independent-streams.md) | Clients' records judge saves, routers and moves | Yes |
| [release-checks](release-checks.md) | The upgrade runs from the released package, and the soak spares a zone to judge its heap | Yes |
| [recorder](recorder.md) | The control loop is always recorded, and data is not | Yes; the next entry replaced its replay of the data loop |
| [actor-replay](actor-replay.md) | Actors are recorded and replayed one by one | Yes |
| [replay-speed](replay-speed.md), [clock-time](clock-time.md) | A replay runs in parallel, and states its clocks' error | Yes |
| [build](build.md) | The launcher builds into a directory named by a hash | Yes |
| [parallel-ci](parallel-ci.md) | The parts of the test suite run concurrently | Yes |
| [restored-checks](restored-checks.md) | A checker excuses only failures on the path of what it judges | Yes |
| [wider-search](wider-search.md) | The search also reaches final states, store failures and full holders | Partly: it has found no reverted fix yet |
| [missing-evidence](missing-evidence.md) | A check without its evidence is inconclusive | Yes |
| [design-review](design-review.md) | The core has almost no dead code; only fewer mechanisms would shrink it much | Yes |
