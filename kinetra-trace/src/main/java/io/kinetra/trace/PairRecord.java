package io.kinetra.trace;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.BackupPair;
import io.kinetra.core.model.MemberRef;
import io.kinetra.core.model.View;
import java.util.ArrayList;
import java.util.List;

/**
 * The holders of one host's copies. A {@link EventType#PAIRS} event has a record for each pair that
 * differs from the node's previous view.
 *
 * @param holders has {@link NodeAddresses#NO_NODE} for a holder that the view has already removed
 */
public record PairRecord(Incarnation host, int revision, List<Incarnation> holders) {
  /** One generation of a node. */
  public record Incarnation(int node, int generation) {
    private static Incarnation read(WireReader body) {
      return new Incarnation(body.readVarInt() - 1, body.readVarInt());
    }

    private void write(WireWriter body) {
      body.writeVarLong(node + 1L).writeVarLong(generation);
    }
  }

  public static List<PairRecord> readAll(TraceEvent event) {
    WireReader body = event.openBody();
    List<PairRecord> pairs = new ArrayList<>();
    while (body.getRemaining() > 0) {
      Incarnation host = Incarnation.read(body);
      int revision = body.readVarInt();
      List<Incarnation> holders = new ArrayList<>();
      for (int remainingCount = body.readVarInt(); remainingCount > 0; remainingCount--) {
        holders.add(Incarnation.read(body));
      }
      pairs.add(new PairRecord(host, revision, holders));
    }
    return pairs;
  }

  /** Returns the pairs of {@code view} that {@code previous} lacks. */
  static List<PairRecord> listChanges(View previous, View view, NodeAddresses addresses) {
    List<PairRecord> pairs = new ArrayList<>();
    for (int slot = 0; slot < view.getSlotCount(); slot++) {
      BackupPair pair = view.getPair(slot);
      if (pair.revision() == 0) {
        continue;
      }
      MemberRef host = MemberRef.of(view, slot);
      if (!host.isIn(previous) || previous.getPair(slot).revision() != pair.revision()) {
        pairs.add(
            new PairRecord(
                toIncarnation(host, view, addresses),
                pair.revision(),
                pair.holders().stream()
                    .map(holder -> toIncarnation(holder, view, addresses))
                    .toList()));
      }
    }
    return pairs;
  }

  void write(WireWriter body) {
    host.write(body);
    body.writeVarLong(revision).writeVarLong(holders.size());
    holders.forEach(holder -> holder.write(body));
  }

  private static Incarnation toIncarnation(MemberRef member, View view, NodeAddresses addresses) {
    return new Incarnation(
        member.isIn(view)
            ? addresses.findIndex(view.getAddress(member.slot()))
            : NodeAddresses.NO_NODE,
        member.generation());
  }
}
