# For scripts/measure-recording: saturated nodes with the fleet's actors and churn per node.
name: recording-cost
duration: 90s
cluster: {nodes: 3, machines: 3}
workload: {actors: 7500, lifetime: 33m, rate: max, zipf: 0.8, payload: 100B}
