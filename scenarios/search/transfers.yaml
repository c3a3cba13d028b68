# For `search --nodes 3..20`: durable and replicated wallets that pay each other with durable messages and idempotency keys.
name: transfers
duration: 20s
cluster: {nodes: 5}
workload:
  actors: 20
  rate: 2
  transfers: {wallets: 12, rate: 2, failure_share: 0.001, replicated: true}
