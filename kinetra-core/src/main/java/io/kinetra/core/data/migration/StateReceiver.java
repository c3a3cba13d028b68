package io.kinetra.core.data.migration;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.wire.HostingMessages;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.util.function.LongSupplier;

/** Assembles the states that other members' {@link StateSender}s send, one of each member. */
public final class StateReceiver extends DataComponent {
  /** The assembled bytes, their copy without the header, and what the actor restores from it. */
  private static final int STATE_COPY_COUNT = 3;

  private record Reservation(ActorKey key, ByteBuffer state) {}

  private final ActorHost host;
  private final LongSupplier freeHeapBytes;
  private final Int2ObjectOpenHashMap<Reservation> reservationsBySlot =
      new Int2ObjectOpenHashMap<>(0);

  public StateReceiver(DataContext context, ActorHost host, LongSupplier freeHeapBytes) {
    super(context);
    this.host = host;
    this.freeHeapBytes = freeHeapBytes;
  }

  /** Reserves room; {@code isReturn} says that the actor comes back after a failed start. */
  void handleReserve(int slot, HostingMessages.ReserveState message, boolean isReturn) {
    reservationsBySlot.remove(slot);
    long totalLength =
        message.length()
            + reservationsBySlot.values().stream()
                .mapToLong(reservation -> reservation.state().capacity())
                .sum();
    if (message.length() > 0
        && (isReturn || host.checkAdmission(message.key()) == null)
        && STATE_COPY_COUNT * totalLength <= freeHeapBytes.getAsLong()) {
      reservationsBySlot.put(
          slot, new Reservation(message.key(), ByteBuffer.allocate(message.length())));
      sender.send(slot, new HostingMessages.StateReserved(message.key()));
    }
  }

  void handlePart(int slot, HostingMessages.StatePart part) {
    Reservation reservation = reservationsBySlot.get(slot);
    if (reservation != null && part.bytes().length <= reservation.state().remaining()) {
      reservation.state().put(part.bytes());
    }
  }

  /** Returns {@code offer} with the state that was sent ahead of it, if all of that is here. */
  HostingMessages.Migrate completeOffer(int slot, HostingMessages.Migrate offer) {
    Reservation reservation = offer.isStateSentAhead() ? reservationsBySlot.remove(slot) : null;
    return reservation == null
            || reservation.state().hasRemaining()
            || !reservation.key().equals(offer.key())
        ? offer
        : new HostingMessages.Migrate(
            offer.key(),
            offer.token(),
            reservation.state().array(),
            offer.watermarks(),
            offer.isLastOffer(),
            offer.returnReason(),
            offer.messages());
  }

  /** Frees the reservations of the members that {@code previous} had and the current view lacks. */
  public void handleView(ShardTable previous) {
    reservationsBySlot
        .keySet()
        .removeIf((int slot) -> !cluster.getShards().hasSameMember(slot, previous));
  }
}
