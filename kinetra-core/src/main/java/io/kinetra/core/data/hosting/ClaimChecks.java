package io.kinetra.core.data.hosting;

import io.kinetra.core.actor.Input;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.control.OwnershipPolicy;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.data.registry.Registrar;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;

/**
 * Makes this node's actors confirm their claims in the store after a merge. Under the available
 * policy, a new member may come from a side whose activations have fenced them. Those may have
 * stopped since, so only the store knows.
 */
final class ClaimChecks extends DataComponent {
  /** A forgotten address costs one needless check. */
  private static final int MAX_DRAINED_COUNT = 1_024;

  private final Registrar<HostedActor> registrar;
  private final Mailboxes mailboxes;
  private final boolean isEnabled;

  /** The members that have drained and left. Their return is a restart, as in a deploy. */
  private final ObjectLinkedOpenHashSet<NodeAddress> drainedAddresses =
      new ObjectLinkedOpenHashSet<>(0);

  ClaimChecks(DataContext context, Registrar<HostedActor> registrar, Mailboxes mailboxes) {
    super(context);
    this.registrar = registrar;
    this.mailboxes = mailboxes;
    isEnabled = config.get(ControlConfig.POLICY) == OwnershipPolicy.AVAILABLE;
  }

  void handleView(ShardTable previous) {
    if (isEnabled && observeMembers(previous)) {
      for (HostedActor actor : registrar.listAll()) {
        if (!actor.isEnded() && actor.activation.hasStoreClaim()) {
          mailboxes.addFirst(actor, new Input.ClaimCheck());
        }
      }
    }
  }

  /** Returns whether a member may come from another side, as all may for a node that rejoins. */
  private boolean observeMembers(ShardTable previous) {
    View previousView = previous.getView();
    ShardTable current = cluster.getShards();
    for (int slot : previousView.listSlots(previousView::isDraining)) {
      if (!current.hasSameMember(slot, previous)
          && drainedAddresses.add(previousView.getAddress(slot))
          && drainedAddresses.size() > MAX_DRAINED_COUNT) {
        drainedAddresses.removeFirst();
      }
    }
    boolean mayHaveMerged = previousView.getMemberCount() == 0;
    for (int slot : cluster.getView().listSlots(slot -> !current.hasSameMember(slot, previous))) {
      mayHaveMerged |= !drainedAddresses.remove(cluster.getView().getAddress(slot));
    }
    return mayHaveMerged;
  }
}
