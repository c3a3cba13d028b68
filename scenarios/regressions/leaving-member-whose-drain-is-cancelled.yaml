# S10: the one-way message_id=3-0-4094 to name=session-266 was neither handled nor dropped, and no node on its path had failed by time_ns=51352184134
version: 1
name: restarts
seed: 39000007840
duration: 58s
cluster: {nodes: 5, machines: 5, zones: 3}
network: {latency: 5145us, jitter: 836us, mtu: 1280}
config: {link.router_threshold: 0, membership.gossip_queue_limit: 2, registry.reclaim_window: 2s}
workload: {actors: 120, lifetime: 10s, rate: 10, lookup_rate: 2, zipf: 0.8, local_share: 0.3, match: {size: 3, tick_rate: 4, placement: automatic}}
expect: [outage, overload]
faults:
  - {at: 9580ms, for: 1528ms, type: delay, to: [3], latency: 193ms, jitter: 1918ms}
  - {at: 10030ms, for: 10640ms, type: loss, rate: 0.48}
  - {at: 10030ms, for: 10640ms, every: 867ms, type: leave, nodes: {random: 1}, restart_after: 1597ms}
  - {at: 10310ms, for: 1204ms, type: delay, from: [1, 3], latency: 3322ms, jitter: 131ms}
  - {at: 18190ms, for: 67ms, type: delay, from: [0, 4], latency: 1190ms, jitter: 1619ms}
  - {at: 14872717us, type: leave, nodes: [1], restart_after: 2463ms}
