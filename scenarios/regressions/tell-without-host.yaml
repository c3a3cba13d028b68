# S10: the one-way message_id=1-0-299 to name=relay-0 was dropped by node=2 with reason=unavailable (), which no fault explains
version: 1
name: tell-without-host
seed: 40000011111
duration: 19s
cluster: {nodes: 3, machines: 3, non_hosts: [2]}
workload: {actors: 2, relay: {pairs: 15, rate: 8.25, stop_share: 0.05, idle_timeout: 16ms}}
expect: [outage, overload]
faults:
  - {at: 10s, type: leave, nodes: [0], force: true}
  - {at: 12648ms, type: leave, nodes: {random: 1}}
  - {at: 23s, type: wire, nodes: [2], max_version: 6}
