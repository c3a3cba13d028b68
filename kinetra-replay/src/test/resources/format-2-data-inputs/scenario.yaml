version: 1
name: fixture
seed: 1
duration: 6s
cluster: {nodes: 2, machines: 2}
config: {recording.data_inputs: true}
workload: {actors: 4, rate: 4}
