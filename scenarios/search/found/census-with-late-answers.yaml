# Three members pass their trials among themselves, and the others' answers come seconds late.
version: 1
name: census-with-late-answers
seed: 11130209797
duration: 40s
cluster: {nodes: 8, machines: 4}
network: {latency: 631us, jitter: 99us}
config: {ownership.policy: exclusive}
workload: {actors: 389, lifetime: 19s, rate: 16.25, lookup_rate: 16.25, match: {size: 7, tick_rate: 2, placement: place_near}}
expect: [outage, overload]
faults:
  - {at: 4673ms, type: delay, from: ["1-2", 5], to: [0, 3, "6-7"], latency: 1531ms, jitter: 978ms}
  - {at: 4161ms, type: delay, from: [0, 2, 4, 7], latency: 78ms, jitter: 15ms}
