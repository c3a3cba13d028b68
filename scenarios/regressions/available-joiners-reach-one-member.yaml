# Joiners that reach one healthy member must join it, and not outnumber it with a side of their own.
version: 1
name: available-joiners-reach-one-member
seed: 5120112891
duration: 64s
cluster: {nodes: 12, machines: 3}
network: {latency: 83us, jitter: 13us}
config: {link.router_threshold: 0, ownership.policy: available}
workload: {actors: 20, rate: 3}
expect: [outage, overload]
faults:
  - {at: 17643ms, type: crash, nodes: ["0-4", "6-11"], restart_after: 784ms}
  - {at: 21645ms, type: loss, from: ["0-4", "6-11"], to: ["8-11"], rate: 1}
  - {at: 27813ms, type: leave, nodes: ["0-4", "6-11"], restart_after: 608ms}
