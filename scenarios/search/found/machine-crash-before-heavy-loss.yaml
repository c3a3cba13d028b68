# False reports must not keep the probes of crashed members waiting.
version: 1
name: machine-crash-before-heavy-loss
seed: 8701402411
duration: 114s
cluster: {nodes: 47, machines: 7}
network: {latency: 3102us, jitter: 549us, loss: 0.03}
config: {ownership.policy: available}
workload: {actors: 400, lifetime: 8s, rate: 1.5, lookup_rate: 1.5, fan_out: 1, match: {size: 7, tick_rate: 2, placement: automatic}}
expect: [outage, overload]
faults:
  - {at: 123ms, for: 8613ms, every: 768ms, type: crash, nodes: {random: 1}, restart_after: 133ms, disk: stale}
  - {at: 8036ms, type: crash, nodes: ["7-13"], restart_after: 4105ms, disk: empty}
  - {at: 9637ms, for: 3526ms, type: delay, from: ["7-13"], latency: 1ms, jitter: 1412ms}
  - {at: 10466ms, for: 11302ms, type: loss, rate: 0.6}
  - {at: 10466ms, for: 11302ms, every: 1360ms, type: crash, nodes: {random: 1}, restart_after: 1791ms, disk: stale}
  - {at: 11439ms, for: 9592ms, type: delay, from: ["7-13"], to: [3], latency: 8013ms, jitter: 1ms}
  - {at: 15611ms, type: pause, nodes: ["7-13"], length: 1ms}
  - {at: 21598ms, type: pause, nodes: [0, "2-4", 12, "14-15", 20, "22-23", "26-29", 33, 35, "37-38", "41-45"], length: 57336ms}
  - {at: 25780ms, type: pause, nodes: [13, 16, 18, "20-21", 27, 32, "37-38", 42, 44], length: 23088ms}
  - {at: 26351ms, for: 14875ms, type: delay, latency: 521ms, jitter: 3ms}
