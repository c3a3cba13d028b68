# A simulation overwrote the live store (F6)

**Found by** an independent model-run test of the incident tools. `kinetra run incident.yaml --app game.jar`, in a shell with the cluster's
`KINETRA_STORE_URL`, took 19 of 19 live wallets from 500 coins to 0.

**Cause.** The simulator ran the store's effect handlers, and the store opens its URL on first use. Simulated nodes took the store's
highest token as their floor, and their wall clock of 2030 made every reminder due. `Service.getSharedValues` opened the database too.

**Fix.** The simulator configures applications and runs their effect handlers inside a `SimulatedStoreScope`. There a configured store's
effects go to the cluster's `InMemoryCheckpointStore`, and `Database` refuses every operation, which covers a wrapped store. A scenario
replaces every store that is not in memory. A test keeps its own implementations, because those are its fakes.

Refusing the run was rejected: rerunning an incident with the production jar is the purpose of `--app`.

**Test.** `SimulatedStoreTest`.

**Cost.** A simulation starts from an empty store, and a simulation test cannot use an SQLite file. A socket run consists of real
nodes, and uses `KINETRA_STORE_URL` as documented.
