# S3: request_id=6-0-663 was handled by activation=3:1099511627779 (name=session-8, counter=26) after the later request_id=6-0-698
version: 1
name: small
seed: 2014
duration: 13s
cluster: {nodes: 7, machines: 2}
workload: {actors: 11, rate: 17.5, fan_out: 2, local_share: 0.3}
faults:
  - {at: 2040ms, for: 7s, every: 2756ms, type: leave, nodes: {random: 1}, restart_after: 300ms}
  - {at: 10746ms, for: 1369ms, type: partition, groups: [[6], ["0-5"]]}
  - {at: 12s, type: leave, nodes: [5]}
