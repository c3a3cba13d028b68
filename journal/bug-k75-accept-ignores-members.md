# K75 and K78: two commands judged the store by only some members

**Found by** an independent, model-run test.

**How it showed.** `store accept` made a cluster leave its true primary, because the command could not reach the two members that used it (K75). `cluster status` exited with 0 while two of three members refused the store (K78).

**Cause.** The first ignored responses with an error, and the second looked only at its contact.

**Fix.** `store accept` and `--accept-store` fail unless every member of the view answers. `cluster status` prints the refusal of any member, and exits with 1.

**Test.** `StoreCommandTest.acceptsACopyOnlyOnceNoMemberUsesTheOriginal`.

**Cost.** After a member's crash, an acceptance must wait for its eviction.
