# A member whose late echoes count as a witness must also be asked to relay.
version: 1
name: late-witness-is-no-relay
seed: 5120175778
duration: 97s
cluster: {nodes: 3, machines: 3}
network: {latency: 117us, jitter: 95us, loss: 0.03}
config: {link.router_threshold: 0}
workload: {actors: 3, lifetime: 9s, rate: 9, lookup_rate: 9, zipf: 0.8, fan_out: 1, local_share: 0.3, match: {size: 2, tick_rate: 17, placement: place_near}}
expect: [outage, overload]
faults:
  - {at: 14433ms, type: pause, nodes: [2], length: 11ms}
  - {at: 15870ms, for: 393ms, type: loss, to: [0], rate: 1, min_size: 127B}
  - {at: 22566ms, for: 38503ms, type: partition, groups: [[1], [0]]}
  - {at: 27780ms, for: 9314ms, type: loss, from: [2], to: [2], rate: 1}
  - {at: 4628ms, type: leave, nodes: ["0-2"], restart_after: 3640ms}
  - {at: 4802911us, for: 29041ms, type: delay, from: [0], to: [0, 2], latency: 2263ms, jitter: 5ms}
