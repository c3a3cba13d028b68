package io.kinetra.node.witness;

import io.kinetra.core.control.PreparedExitNotice;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.transport.Channel;
import io.kinetra.core.transport.Transport;
import io.kinetra.node.security.EncryptingTransport;
import io.kinetra.node.security.Envelope;
import io.kinetra.node.security.JdkGcmCipher;
import io.kinetra.node.security.KeyRing;
import java.io.Closeable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** One node's exit notice, which follows its views and its key, for the {@link ExitWitness}. */
public final class NoticeSource implements Closeable {
  /** A node that has failed is closed before its JVM exits. Later, it has been evicted anyway. */
  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final NodeAddress address;
  private final Supplier<KeyRing> keyRing;
  private final List<ClusterState> states;
  private volatile long closeNanos;
  private volatile boolean isClosed;

  // Only the witness's thread uses these.
  private PreparedExitNotice notice = PreparedExitNotice.NONE;
  private int keyId;
  private final List<String> words = new ArrayList<>();

  private NoticeSource(NodeAddress address, int coreCount, Supplier<KeyRing> keyRing) {
    this.address = address;
    this.keyRing = keyRing;
    states = new CopyOnWriteArrayList<>(Collections.nCopies(coreCount, ClusterState.INITIAL));
  }

  /** Adds the node at {@code address} to the witness of this JVM, which the first node starts. */
  public static NoticeSource register(
      NodeAddress address, int coreCount, Supplier<KeyRing> keyRing) {
    NoticeSource source = new NoticeSource(address, coreCount, keyRing);
    ExitWitness.register(source);
    return source;
  }

  /** Takes each snapshot of the control loop of {@code coreIndex}. It does not block. */
  public void handleClusterState(int coreIndex, ClusterState state) {
    ClusterState previous = states.get(coreIndex);
    if (state.generation() != previous.generation()
        || !state.view().getRef().equals(previous.view().getRef())) {
      states.set(coreIndex, state);
      ExitWitness.requestRefresh();
    }
  }

  @Override
  public void close() {
    closeNanos = System.nanoTime();
    isClosed = true;
  }

  boolean hasExpired() {
    return isClosed && System.nanoTime() - closeNanos > RETENTION_NANOS;
  }

  /** Adds the witness's words for the present notice to each of {@code rounds}. */
  void addWords(List<List<String>> rounds) {
    PreparedExitNotice next = PreparedExitNotice.of(List.copyOf(states));
    int nextKeyId = keyRing.get().getPrimary().getId();
    if (!next.equals(notice) || nextKeyId != keyId) {
      notice = next;
      keyId = nextKeyId;
      encryptNotice();
    }
    for (int index = 0; index < words.size(); index++) {
      rounds.get(index / notice.recipients().size()).add(words.get(index));
    }
  }

  /** Each round has its own counters, or the recipients would reject it as replayed. */
  private void encryptNotice() {
    words.clear();
    byte[] datagram = notice.encode();
    Transport transport =
        new EncryptingTransport(
            address, Channel.CONTROL, keyRing, JdkGcmCipher::new, this::addWord);
    for (int round = 0; round < PreparedExitNotice.ROUND_COUNT; round++) {
      notice
          .recipients()
          .forEach(recipient -> transport.send(recipient, datagram, 0, datagram.length));
    }
  }

  private void addWord(NodeAddress recipient, byte[] envelope, int offset, int length) {
    words.add(
        recipient.formatHost()
            + "/"
            + Channel.CONTROL.getPort(recipient)
            + "="
            + Envelope.encodeAsText(envelope, offset, length));
  }
}
