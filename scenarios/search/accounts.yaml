# For `search --nodes 2..10`: durable and replicated accounts with restarts, reminders and durable messages,
# through outages and rollbacks of the store and an operator's decisions.
name: accounts
duration: 20s
cluster: {nodes: 3}
workload:
  actors: 10
  rate: 1
  accounts: {names: 48, rate: 8}
