# A refused node served as a side of its own (F2)

**Found by** an independent model-run test of membership.

**Symptom.** One node of an `exclusive` cluster restarted with `ownership.policy=available`. It was refused, founded a side after 10 s, and
30 of 30 names had two owners for good.

**Cause.** The node dropped the members' notices as incompatible, and so could not tell a refusal from a split.

**Fix.** A refusal for settings or types is remembered until the process is admitted, and such a process founds no side, even if it is cut off
later. Its status and log name the settings, and `is_incompatible` makes `cluster restart` fail at once. A node that is cut off from its start
cannot know the difference, and founds a side as its policy says. When two such sides meet, the members of the lower one end and are refused.

The process stays up and unready, as after a conflict of types. If it exited, it would be missing from the recovery that follows once all
nodes have the new settings.

**A bug in the first fix.** A member without a quorum ended for any such side. An independent model-run test ended three members that way with a side
of one. Only the sizes decide now.

**Test.** `RefusedNodeTest`. On real processes, 0 of 30 names had two owners.

**Cost.** Under `available`, a node that was refused does not take over alone when all members fail; it needs their directories, a restart or `cluster recover`.
