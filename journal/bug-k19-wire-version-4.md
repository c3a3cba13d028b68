# K19: bugs that need wire version 4

An independent, model-run test found that `tellDurably` before `cluster upgrade` from 0.3.0 is confirmed, is not delivered, and breaks the rollback.
Actors do not know the wire version, so the call could not be refused where it is made.

These bugs are **removed, not fixed**: no view of this build has a version below 6, so it runs beside no node of 0.3.0.

| Bug | Needed |
|---|---|
| K19 | A receiver without input sessions |
| A failed drain of the only host, after which no actor starts (R12, `only-host-drain-v4`) | A drain that cannot be withdrawn |
| A client's older message overwrites its newer one (part of K40) | Messages without stamps |
| A watch attaches to a new activation without `onTerminated` | Renewals that subscribe |

## What stays

Data directories, stores, scenarios, traces and recordings of every release still open. A recovery from directories of version 4 founds a view of
version 6 (`ReleasedDataDirectoryTest`). That view has the founding id 0, as an upgraded one has: at first it had its own, and so refused its
PostgreSQL store of 0.3.0 as another cluster's (`StoreBackupTest`). Messages outside a view keep the header of version 4, because release 0.4.0 sends and expects it.
A moved state of version 4 is still read, since a node of 0.4.0 can have held it since before its upgrade.

A node that hears a serving cluster of version 4 stays out, founds no side, and names the upgrade that is missing (`WireUpgradeTest`).

## Cost

A cluster of 0.3.0 needs two rolling upgrades, or one full stop. The tests of behaviour under version 4 are deleted with that behaviour, and the
others that started from version 4 start from 6.
