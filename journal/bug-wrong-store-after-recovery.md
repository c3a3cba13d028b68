# A node with a wrong store took over in a recovery (F7)

**Found by** an independent model-run test of the operator's tools. After a full stop, one of three nodes had another database's URL. It
recovered the cluster alone and answered 0 coins for 30 of 30 wallets, and the two correct nodes were refused.

**Cause.** Only the view held the store's id, and a recovery resets it to whatever a member reads first.

**Fix.** Each node writes the first id that a view has to `store_id` in its data directory. `StoreIdCheck` compares the store with it before the
node joins, and before each effect of the store, also for an application's own store. A node that knows no id yet uses its store only once a
view has one. A node that expects an id creates no file, table or id. A leader that knows the id ignores the proposal of another (`StoreIdMemory`), so a
new node cannot set it while the right database is down. An independent model-run test made that node the leader, so members also
offer the expected id at admission while their database is down.

The id has its own file rather than a field of the hint: release 0.2.0 ignores the file, a damaged or outdated hint does not erase it, and an
operator can delete it to change the store on purpose.

**Tests.** `StoreIdentityTest` and `UnusableStoreTest`. `StoreBackupTest` opens both stores and a data directory of release 0.2.0.

**Cost.** Changing the store needs that file deleted on every node. A data directory of release 0.2.0 has no id until this release has
joined with it once, so that first start is not protected.
