# The fleet under even load with no faults. Vary workload.rate to find the highest sustained rate.
name: fleet-steady
duration: 210s
cluster: {nodes: 1200, machines: 40}
workload: {actors: 3000000, lifetime: 33m, rate: 5000, lookup_rate: 1, zipf: 0.3, payload: 100B, ramp: 90s}
