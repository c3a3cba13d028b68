# K105: a failed start deleted `final_view`

**Found by** an independent, model-run test of the fix of [K8](bug-k08-intact-states-reported-lost.md).

**How it showed.** The survivor of two hosts was stopped, and its next start failed on a port in use. After the following start, all actors were `STATE_LOST`.

**Cause.** The start deletes the file, and only a drain wrote it back.

**Fix.** Closing the data directory writes it back, unless the process has had a view. A process that is killed before it joins still counts as a crash.

**Test.** `DataDirectoryTest.keepsTheFinalViewUntilAProcessHasJoined`.
