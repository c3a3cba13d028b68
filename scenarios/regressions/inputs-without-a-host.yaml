# S12: node=3 name=workload-input-0: client=1: refused input=24 as UNKNOWN_KIND without a cause
version: 1
name: replicated-inputs
seed: 39000001058
duration: 70s
cluster: {nodes: 4, machines: 4, zones: 3, non_hosts: ["1-3"]}
workload: {actors: 20, rate: 2, inputs: {clients: 18, rate: 10, failure_share: 0.001, replicated: true}}
expect: [outage, overload]
faults:
  - {at: 2255ms, for: 9990ms, every: 784ms, type: leave, nodes: {random: 1}, restart_after: 104ms, force: true}
  - {at: 5570ms, for: 920ms, type: loss, rate: 0.03}
  - {at: 6165ms, for: 1626ms, type: partition, groups: [[0], ["1-3"]]}
  - {at: 10390ms, for: 805ms, type: loss, rate: 0.03}
  - {at: 11682ms, for: 22862ms, type: partition, groups: [["1-3"], [0]]}
  - {at: 8601ms, for: 597ms, type: store_stall}
