# The fleet under even load with no faults. Vary workload.rate to find the highest sustained rate.
name: fleet-steady
duration: 230s
cluster: {nodes: 1200, machines: 40}
workload: {actors: 3000000, lifetime: 33m, rate: 7000, lookup_rate: 1, zipf: 0.3, payload: 100B, ramp: 110s}
