# A replaced seed founded a second cluster (F1)

**Found by** two independent model-run tests, of membership and of the operator's commands.

**Symptom.** The only seed restarted with an empty data directory and never rejoined. Its log advised `cluster init`, which founded a second
cluster: 30 of 30 names had two owners under `exclusive`. With all three seeds of five nodes replaced, every fencing token fell.

**Cause.** A node learned a cluster only from its own seeds, and `init` asked only those. The survivors' datagrams were ignored.

**Fix.** `ClusterEvidence` keeps what a process hears from clusters with its name.

- A leader sends each absent seed an unasked `DiscoveryReply`, and processes without a lease already announce themselves to the seeds. A node
  whose seeds know no cluster joins the announced one, so `cluster recover` works on the new seeds.
- A seed refuses a founding while it hears announcements, or members that still count its address.
- An operator's `init` waits until the process has run for 1.4 s, since an embedding program may call it at every start. With DNS seeds it waits 35 s
  more, for the members' next lookup: an independent model-run test broke the first fix with a seed on a new address.

Following every `ViewNotice` was rejected without a run. Those also go to evicted addresses, which another deployment may have taken
(`JoinTest.neverFusesWithAClusterThatTakesOverAFreedAddress`).

**Test.** `ReplacedSeedTest`. On real processes the seed rejoined after 2.2 s, and no token fell.

**Cost.** An `init` on a process that has just started takes up to 1.4 s longer, or 36.4 s with DNS seeds. One just after a total loss waits up to 5.4 s after the last
member's datagram. The wire format is unchanged; a leader of 0.2.0 sends no invitation, so its only seed still needs its directory.

**Not decidable.** If every seed is empty and no survivor reaches any of them, their state equals that of a new deployment. The log's advice names that case.
