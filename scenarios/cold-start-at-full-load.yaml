# Cold processes get the full load at once, while their compilers compete for the cores. Run it with
# --transport sockets on 32 cores, or with 30 nodes for every 8 cores.
name: cold-start-at-full-load
duration: 90s
expect: overload
cluster: {nodes: 120, machines: 4}
workload: {actors: 100000, rate: 8500, zipf: 0, payload: 100B}
