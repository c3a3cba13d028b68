# S10: the one-way message_id=1-5-22 to name=session-331 was neither handled nor dropped, and no node on its path had failed by time_ns=106338184134
version: 1
name: small
seed: 21110838
duration: 111s
cluster: {nodes: 4, machines: 4}
network: {latency: 177us, jitter: 4031us}
config: {ownership.policy: available}
workload: {actors: 220, lifetime: 21s, rate: 32.5, lookup_rate: 16.25, fan_out: 2, durable_share: 1, match: {size: 1, tick_rate: 2, placement: place_near}}
expect: [outage, overload]
faults:
  - {at: 3861ms, for: 24753ms, every: 315ms, type: leave, nodes: {random: 1}, restart_after: 542ms}
  - {at: 5657ms, type: leave, nodes: [1], restart_after: 144ms}
  - {at: 10327ms, for: 9057ms, type: bandwidth, rate: 8434kbit}
  - {at: 10707ms, for: 65293ms, type: bandwidth, rate: 1089kbit}
  - {at: 11255ms, for: 2627ms, type: loss, from: ["1-3"], to: [0, 2], rate: 1, min_size: 318B}
  - {at: 14613ms, for: 7922ms, type: duplicate, rate: 0.02}
  - {at: 22306ms, for: 7012ms, type: delay, latency: 52ms, jitter: 60ms}
  - {at: 28566ms, for: 11636ms, type: loss, rate: 0.45}
  - {at: 28566ms, for: 11636ms, every: 501ms, type: leave, nodes: {random: 1}, restart_after: 247ms}
  - {at: 29098ms, type: leave, nodes: [3], restart_after: 46902ms}
