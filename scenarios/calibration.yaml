# A steady load whose CPU time scripts/calibrate-simulator compares between the two transports.
name: calibration
duration: 20s
cluster: {nodes: 4, machines: 4}
workload: {actors: 10000, rate: 2000, zipf: 0.3, payload: 100B}
