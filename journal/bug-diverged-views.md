# Two views of one cluster stayed apart (F3)

**Found by** an independent model-run test of membership.

**Symptom.** 30 of 30 names kept two owners after the network had healed. Under `exclusive`, the last member of a stopped cluster had returned
behind a cut after `cluster recover`. Under `available`, two nodes had restarted during a split while their only seed was lost.

**Cause.** A recovered view lists no earlier address, so its leader invited only seeds. Under `exclusive`, a member also ignored the notice of a lower view.

**Fix.** The founders keep the addresses of their previous view, and invite them until a view lists them. Each disk keeps up to 32 such or
evicted addresses, since both sides may restart after they have evicted each other. A member answers the notice of a lower view that lacks it,
and the lower view's members join. View ids order equal numbers.

**A bug in the first fix.** It invited with notices, which carry no cluster name. An independent model-run test recovered a former member under
another name, and its higher view ended every member of the original cluster. The two views now exchange their names before any notice.

**Test.** `DivergedViewTest`, which includes `cluster recover` beside a running quorum.

**Cost.** The hint gains a `StoredExtension` after its hash, which 0.2.0 ignores. A leader sends two more datagrams a second while an earlier member
stays away. The higher view wins even if it is the smaller one, because tokens must rise; the other's actors stop with `LOST`.

**Not preventable.** Names have two owners until the heal if the operator's statement is false. Nobody can tell a silent member from a dead one,
which is why the command exists. The same holds for a restored view of one whose seeds all answer: it equals a cluster that never grew.
