package io.kinetra.core.data.registry;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.data.ShardedMap;
import io.kinetra.core.wire.RegistryMessages.LowerReservation;
import io.kinetra.core.wire.RegistryMessages.Reserve;
import io.kinetra.core.wire.RegistryMessages.Unreserve;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The holder's side of {@link ReservedNames}: it keeps the current primaries informed. */
public final class Reserver extends DataComponent {
  private final TransferQueue transfers;
  private final ShardedMap<List<Reserve>> reservationsByName = new ShardedMap<>();

  public Reserver(DataContext context, TransferQueue transfers) {
    super(context);
    this.transfers = transfers;
  }

  /** Reserves a name now; returns the length of the message. */
  public int add(Reserve reservation) {
    List<Reserve> reservations = reservationsByName.get(reservation.key());
    if (reservations == null) {
      reservations = new ArrayList<>(1);
      reservationsByName.put(reservation.key(), reservations);
    }
    reservations.add(reservation);
    return send(reservation);
  }

  /**
   * Takes reservations from {@code source} as the pace allows, until it returns null. The current
   * view does not settle before the primaries have them all.
   */
  public void addAll(Supplier<@Nullable Reserve> source) {
    transfers.add(
        () -> {
          Reserve reservation = source.get();
          if (reservation == null) {
            return 0;
          }
          addAll(source);
          transfers.awaitPrimary(cluster.getPrimary(reservation.key()));
          return add(reservation);
        },
        /* isRequiredByView= */ true);
  }

  public void remove(Reserve reservation) {
    ActorKey key = reservation.key();
    List<Reserve> reservations = reservationsByName.get(key);
    if (reservations == null || !reservations.remove(reservation)) {
      return;
    }
    if (reservations.isEmpty()) {
      reservationsByName.remove(key);
    }
    // The primary would keep a higher rank for as long as any reservation with its token.
    List<Reserve> remaining =
        reservations.stream().filter(other -> other.token() == reservation.token()).toList();
    long maxRank = remaining.stream().mapToLong(Reserve::rank).max().orElse(-1);
    if (maxRank >= reservation.rank()) {
      return;
    }
    int primary = cluster.getPrimary(key);
    if (!remaining.isEmpty() && cluster.getView().getWireVersion() >= WireVersions.V7) {
      // An older copy's claim could pass between an Unreserve and the following Reserve.
      sender.send(primary, new LowerReservation(key, reservation.token(), maxRank));
    } else {
      sender.send(primary, new Unreserve(key, reservation.token()));
      remaining.forEach(this::send);
    }
  }

  /** Repeats the reservations of the shards that have a new primary. */
  public void handleView(ShardTable previous) {
    for (int shard : reservationsByName.listShards()) {
      if (!cluster.getShards().hasSamePrimary(shard, previous)) {
        transfers.add(() -> repeatShard(shard), /* isRequiredByView= */ true);
      }
    }
  }

  public void handleGenerationEnd() {
    reservationsByName.clear();
  }

  private int repeatShard(int shard) {
    transfers.awaitPrimary(cluster.getShards().getPrimary(shard));
    return reservationsByName.getShardEntries(shard).values().stream()
        .flatMap(List::stream)
        .mapToInt(this::send)
        .sum();
  }

  private int send(Reserve reservation) {
    return sender.send(cluster.getPrimary(reservation.key()), reservation);
  }
}
