# S12: node=3 name=workload-account-44: applied entry=6 (CREDIT) twice
version: 1
name: accounts
seed: 9720000076
duration: 81s
cluster: {nodes: 5, machines: 5}
workload: {actors: 10, rate: 1, accounts: {names: 48, rate: 8, parallel: true}}
expect: [outage, overload]
faults:
  - {at: 16771ms, for: 16772ms, every: 3217ms, type: leave, nodes: {random: 1}, restart_after: 89ms, force: true}
  - {at: 18460ms, for: 26629ms, type: store_stall}
  - {at: 6402ms, type: wire, nodes: ["1-4"], max_version: 7}
  - {at: 6402ms, type: leave, nodes: ["1-4"], restart_after: 186ms, force: true}
  - {at: 9947ms, type: wire, nodes: ["1-4"], max_version: 6}
  - {at: 9947ms, type: leave, nodes: ["1-4"], restart_after: 376ms, force: true}
  - {at: 11251ms, type: wire, nodes: all, max_version: 7}
  - {at: 11251ms, for: 12s, every: 1s, type: wire, nodes: {random: 1}, activate: 7}
  - {at: 11251ms, type: leave, nodes: ["1-2"], restart_after: 430ms, force: true}
  - {at: 12590ms, type: leave, nodes: [0, 4], restart_after: 192ms, force: true}
  - {at: 13755ms, type: leave, nodes: [3], restart_after: 591ms, force: true}
  - {at: 17175ms, for: 14555ms, type: store_rollback, age: 2314ms}
  - {at: 43452ms, type: crash, nodes: all, restart_after: 1s}
  - {at: 33778ms, type: accept_lost, nodes: [1]}
