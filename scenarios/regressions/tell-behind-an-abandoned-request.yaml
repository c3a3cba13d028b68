# S10: the one-way message_id=1-0-22 to name=session-6 was dropped by node=1 with reason=unavailable (later messages went around an unresponsive node), which no fault explains
version: 1
name: small
seed: 21113773
duration: 77s
cluster: {nodes: 5, machines: 5}
network: {latency: 110us, jitter: 2392us}
config: {registry.reclaim_window: 11s, routing.cache_size: 31}
workload: {actors: 8, rate: 7, lookup_rate: 7, fan_out: 1}
expect: [outage, overload]
faults:
  - {at: 1457ms, type: leave, nodes: ["2-3"]}
  - {at: 12880ms, for: 23945ms, type: partition, groups: [["0-1"], ["2-4"]]}
  - {at: 12883ms, type: crash, nodes: [0], restart_after: 20851ms, disk: stale}
  - {at: 14662ms, for: 27212ms, type: loss, from: [1], to: [2], rate: 1}
  - {at: 17097ms, for: 14193ms, type: loss, rate: 0.32}
  - {at: 17097ms, for: 14193ms, every: 669ms, type: crash, nodes: {random: 1}, restart_after: 197ms}
  - {at: 1560371us, for: 5482ms, type: delay, latency: 343ms, jitter: 146ms}
