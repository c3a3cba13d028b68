# S9: in the next 43 s, 95 of the 215 traced requests that were admitted for slow hosts failed
version: 1
name: small
seed: 80000010407
duration: 80s
cluster: {nodes: 8, machines: 4}
workload: {actors: 9, rate: 24, lookup_rate: 2.25, zipf: 0.8, payload: 2755B, fan_out: 2, durable_share: 0.2}
expect: [outage, overload]
faults:
  - {at: 1481ms, for: 3912ms, type: loss, rate: 0.22, burst: 10}
  - {at: 5115ms, for: 20093ms, type: partition, groups: [[3, 7], ["0-2", "4-6"]]}
  - {at: 5116ms, type: crash, nodes: [3], restart_after: 19449ms, disk: empty}
  - {at: 24565ms, for: 16444ms, type: slow, nodes: [3], factor: 73}
  - {at: 25245ms, for: 1526ms, type: corrupt, rate: 0.1}
  - {at: 16240ms, for: 27983ms, type: slow_handler, length: 731ms, busy_share: 0.4}
  - {at: 11025ms, for: 173ms, type: store_stall}
