# `cluster restart` damaged `node.yaml` if the directory's path had a comma

**Found by** an independent model-run test of the operator's tools. The drained node stayed down, and every later command failed with
"key_file.1: must be a single value".

**Cause.** `Settings.toMap` split every value at commas. **Fix.** It splits only the lists.

**Test.** `SettingsTest.splitsOnlyListsAtCommasWhenItWritesThem`. **Cost.** None.
