# Cold processes get the full load at once, while their compilers compete for the cores. Run it with
# --transport sockets on 32 cores, or with 30 nodes for every 8 cores. No promise may be violated.
# The verdict is inconclusive if the warm-up refuses more than 1% of all calls.
name: cold-start-at-full-load
duration: 90s
cluster: {nodes: 120, machines: 4}
workload: {actors: 100000, rate: 8500, zipf: 0, payload: 100B}
