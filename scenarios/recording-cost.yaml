# For scripts/measure-recording: saturated nodes with the fleet's actors and churn per node, and
# with 30 times as many snapshots as by default.
name: recording-cost
duration: 30s
cluster: {nodes: 3, machines: 3}
config: {recording.segment_duration: 10s}
workload: {actors: 7500, lifetime: 33m, rate: max, zipf: 0.8, payload: 100B}
