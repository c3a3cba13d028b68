# kill -9 under load, of the leader too. Each process is started again and takes its shards back.
# Each name is called every 5 ms, so the failover figure is the gap that callers see.
name: killed-processes
duration: 210s
cluster: {nodes: 6, machines: 6}
workload: {actors: 60, rate: 2000}
faults:
  - {at: 10s, type: crash, nodes: [0], witnessed: true, restart_after: 1s}
  - {at: 18s, for: 184s, every: 8s, type: crash, nodes: {random: 1}, witnessed: true, restart_after: 1s}
