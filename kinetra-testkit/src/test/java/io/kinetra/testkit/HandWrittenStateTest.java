package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.sim.SimulatedCluster;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A state visits another release, which runs or refuses it, and must return unchanged. */
class HandWrittenStateTest {
  private static final Duration STEP_DURATION = Duration.ofSeconds(3);
  private static final Wallet WALLET = new Wallet(5, 9);
  private static final byte[] WALLET_BYTES = Codecs.toBytes(Codecs.forType(Wallet.class), WALLET);

  /** How an actor's {@code saveState} and {@code restoreState} use the codec. */
  private enum Encoding {
    DIRECT,
    /** The first message decodes the state. */
    DEFERRED,
    /** A version byte precedes the record. */
    PREFIXED,
    /** The start decodes the state, and a save encodes the initial one until then. */
    INITIALIZED,
    /** A header of 16 bytes precedes the record. */
    LONG_HEADER,
    COMPRESSED,
    DEFERRED_COMPRESSED,

    /** Like {@link #DEFERRED_COMPRESSED}, and a save returns the restored bytes until a message. */
    HELD_COMPRESSED,
    /** A message encodes the state, and a save returns those bytes. */
    CACHED,
    /** Like {@link #CACHED}, with a version byte before the record. */
    CACHED_PREFIXED,

    /** Like {@link #CACHED} and {@link #DEFERRED}, so that no move calls a codec. */
    OPAQUE,

    /** Like {@link #OPAQUE}, and the moved bytes are compressed. */
    OPAQUE_COMPRESSED,

    /** Like {@link #OPAQUE}, without {@code Codecs.toBytes} and {@code fromBytes}. */
    UNTYPED,
    /** Like {@link #UNTYPED}, where no node sees a codec. */
    HAND_WRITTEN,

    /** Like {@link #OPAQUE}, for a kind that declares its type. */
    DECLARED;

    boolean isCached() {
      return this == CACHED
          || this == CACHED_PREFIXED
          || this == OPAQUE
          || this == OPAQUE_COMPRESSED
          || this == UNTYPED
          || this == HAND_WRITTEN
          || this == DECLARED;
    }

    boolean isCompressed() {
      return this == COMPRESSED
          || this == DEFERRED_COMPRESSED
          || this == HELD_COMPRESSED
          || this == OPAQUE_COMPRESSED;
    }
  }

  interface Balance {
    long coins();
  }

  record Wallet(long coins, long gems) implements Balance {}

  record ReorderedWallet(long gems, long coins) implements Balance {}

  record OldWallet(long coins) implements Balance {}

  private static final class WalletActor<S extends Balance> implements Actor<String, String> {
    private final Class<S> type;
    private final Encoding encoding;
    private final int prefixLength;
    private byte[] encodedState;
    private S state;

    WalletActor(Class<S> type, Encoding encoding) {
      this.type = type;
      this.encoding = encoding;
      prefixLength =
          encoding == Encoding.LONG_HEADER
              ? 16
              : encoding == Encoding.PREFIXED || encoding == Encoding.CACHED_PREFIXED ? 1 : 0;
      if (encoding == Encoding.INITIALIZED) {
        state = Codecs.fromBytes(Codecs.forType(type), new byte[Integer.BYTES]);
      }
    }

    @Override
    public void onStart(ActorContext<String, String> context, StartReason reason) {
      if (encoding == Encoding.INITIALIZED && encodedState != null) {
        state = Codecs.fromBytes(Codecs.forType(type), encodedState);
      }
    }

    @Override
    public void onMessage(
        ActorContext<String, String> context, String command, Reply<String> reply) {
      if (encoding == Encoding.HAND_WRITTEN) {
        handleWithoutCodec(command, reply);
        return;
      }
      if (encodedState != null) {
        state =
            encoding == Encoding.UNTYPED
                ? Codecs.forType(type).decode(new WireReader().wrap(encodedState))
                : Codecs.fromBytes(Codecs.forType(type), encodedState);
      }
      if (command.equals("fill")) {
        state = type.cast(WALLET);
      }
      if (encoding == Encoding.UNTYPED) {
        WireWriter writer = new WireWriter();
        Codecs.forType(type).encode(getState(), writer);
        encodedState = writer.toByteArray();
      } else if (encoding.isCached()) {
        encodedState = Codecs.toBytes(Codecs.forType(type), getState());
      }
      reply.send(
          command.equals("coins") ? Long.toString(getState().coins()) : getState().toString());
    }

    /** The bytes are those of the derived codec. */
    private void handleWithoutCodec(String command, Reply<String> reply) {
      encodedState = command.equals("fill") ? WALLET_BYTES : encodedState;
      assertThat(encodedState).isEqualTo(WALLET_BYTES);
      reply.send(command.equals("coins") ? Long.toString(WALLET.coins()) : WALLET.toString());
    }

    @Override
    public byte[] saveState() {
      byte[] body =
          encoding.isCached() || (encoding == Encoding.HELD_COMPRESSED && state == null)
              ? encodedState
              : Codecs.toBytes(Codecs.forType(type), getState());
      byte[] bytes = new byte[prefixLength + body.length];
      System.arraycopy(body, 0, bytes, prefixLength, body.length);
      return encoding.isCompressed() ? compressBytes(bytes) : bytes;
    }

    @Override
    public void restoreState(byte[] saved) {
      byte[] bytes = encoding.isCompressed() ? decompressBytes(saved) : saved;
      encodedState =
          prefixLength == 0 ? bytes : Arrays.copyOfRange(bytes, prefixLength, bytes.length);
      if (encoding != Encoding.DEFERRED
          && encoding != Encoding.INITIALIZED
          && encoding != Encoding.DECLARED
          && encoding != Encoding.OPAQUE
          && encoding != Encoding.OPAQUE_COMPRESSED
          && encoding != Encoding.UNTYPED
          && encoding != Encoding.HAND_WRITTEN
          && encoding != Encoding.HELD_COMPRESSED
          && encoding != Encoding.DEFERRED_COMPRESSED) {
        getState();
      }
    }

    private S getState() {
      if (state == null) {
        state = Codecs.fromBytes(Codecs.forType(type), encodedState);
      }
      return state;
    }
  }

  private static byte[] compressBytes(byte[] bytes) {
    return readAllBytes(new DeflaterInputStream(new ByteArrayInputStream(bytes)));
  }

  private static byte[] decompressBytes(byte[] bytes) {
    return readAllBytes(new InflaterInputStream(new ByteArrayInputStream(bytes)));
  }

  private static byte[] readAllBytes(InputStream input) {
    try (input) {
      return input.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private final ActorKind<?, ?>[] kindsByNode = new ActorKind<?, ?>[2];
  private SimulatedCluster cluster;
  private String maxWireVersion = "6";

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {
        "OPAQUE",
        "OPAQUE_COMPRESSED",
        "UNTYPED",
        "HAND_WRITTEN",
        "DECLARED",
        "HELD_COMPRESSED"
      })
  void doesNotMisreadAState(Encoding encoding) {
    assertStateSurvives(ReorderedWallet.class, encoding, "would misread");
  }

  /** The other release still has the sender's class, so only its handler shows the conflict. */
  @ParameterizedTest
  @CsvSource({"OPAQUE, 6", "OPAQUE, 7", "UNTYPED, 6", "UNTYPED, 7"})
  void holdsBytesThatAHandlerIsAboutToMisread(Encoding encoding, String wireVersion) {
    maxWireVersion = wireVersion;
    ActorKind<String, String> kind = createKind(Wallet.class, encoding);
    Arrays.fill(kindsByNode, kind);
    startCluster(kind);
    assertHandlerHoldsState(encoding);
  }

  @Test
  void holdsACompressedValueThatAHandlerIsAboutToMisread() {
    maxWireVersion = "7";
    ActorKind<String, String> kind = createKind(Wallet.class, Encoding.OPAQUE_COMPRESSED);
    Arrays.fill(kindsByNode, kind);
    startCluster(kind);
    assertHandlerHoldsState(Encoding.OPAQUE_COMPRESSED);
  }

  private void assertHandlerHoldsState(Encoding encoding) {
    ActorKind<String, String> kind = createKind(Wallet.class, encoding);
    kindsByNode[1] = createKind(ReorderedWallet.class, encoding);
    cluster.leave(1).runFor(STEP_DURATION).restart(1).runFor(STEP_DURATION);
    cluster.leave(0).runFor(STEP_DURATION);

    assertThat(cluster.ask(1, kind.getRef("a"), "coins"))
        .asString()
        .startsWith("Unknown")
        .contains("would misread");
    assertThat(askWallet(1, "coins")).isEqualTo("START_FAILED");
    cluster.restart(0).runFor(STEP_DURATION).leave(1).runFor(STEP_DURATION);
    assertThat(askWallet(0, "show")).isEqualTo(WALLET.toString());
  }

  @ParameterizedTest
  @EnumSource(names = {"DIRECT", "DEFERRED", "INITIALIZED", "CACHED", "DECLARED"})
  void keepsAnAppendedComponentOfATypedState(Encoding encoding) {
    assertStateSurvives(OldWallet.class, encoding, null);
  }

  @ParameterizedTest
  @EnumSource(
      names = {"PREFIXED", "CACHED_PREFIXED", "LONG_HEADER", "COMPRESSED", "DEFERRED_COMPRESSED"})
  void doesNotRunAWrappedStateWithAnAppendedComponent(Encoding encoding) {
    assertStateSurvives(OldWallet.class, encoding, "would lose state.gems");
  }

  @ParameterizedTest
  @EnumSource(names = {"OPAQUE", "UNTYPED"})
  void doesNotRunBytesThatAHandlerHasEncodedWithAnAppendedComponent(Encoding encoding) {
    assertStateSurvives(encoding, OldWallet.class, Encoding.CACHED, "would lose state.gems");
  }

  @Test
  void doesNotRunBytesOfAnUnknownTypeWithAnAppendedComponent() {
    assertStateSurvives(
        Encoding.HAND_WRITTEN, OldWallet.class, Encoding.CACHED, "saved without a schema");
  }

  /** The second move is between two processes that have joined after the command. */
  @Test
  void discardsAComponentOfBytesThatAnActorHasOnlyPassedOn() {
    ActorKind<String, String> kind = createKind(Wallet.class, Encoding.DEFERRED_COMPRESSED);
    Arrays.fill(kindsByNode, kind);
    startCluster(kind);
    cluster.discardNewComponents();
    Arrays.fill(kindsByNode, createKind(OldWallet.class, Encoding.HELD_COMPRESSED));

    for (int node : new int[] {1, 0, 1}) {
      cluster.leave(node).runFor(STEP_DURATION);
      assertThat(cluster.findDrainFailure(node)).isEmpty();
      cluster.restart(node).runFor(STEP_DURATION);
    }

    assertThat(askWallet(0, "coins")).isEqualTo(Long.toString(WALLET.coins()));
  }

  private void startCluster(ActorKind<String, String> kind) {
    cluster =
        SimulatedCluster.builder(1, 2)
            .setConfig("wire.max_version", maxWireVersion)
            .addNodeApplication(node -> builder -> builder.addKind(kindsByNode[node]))
            .start();
    cluster.runUntilConverged(Duration.ofSeconds(10)).create(0, kind.getRef("a"), Placement.LOCAL);
    askWallet(0, "fill");
  }

  /** {@code refusal} is null if {@code otherType} accepts the state. */
  private void assertStateSurvives(
      Class<? extends Balance> otherType, Encoding encoding, String refusal) {
    assertStateSurvives(encoding, otherType, encoding, refusal);
  }

  private void assertStateSurvives(
      Encoding encoding,
      Class<? extends Balance> otherType,
      Encoding otherEncoding,
      String refusal) {
    ActorKind<String, String> kind = createKind(Wallet.class, encoding);
    Arrays.fill(kindsByNode, kind);
    startCluster(kind);

    kindsByNode[1] = createKind(otherType, otherEncoding);
    cluster.leave(1).runFor(STEP_DURATION).restart(1).runFor(STEP_DURATION);
    cluster.leave(0).runFor(Duration.ofSeconds(20));
    assertThat(askWallet(1, "coins")).isEqualTo(Long.toString(WALLET.coins()));
    if (refusal == null) {
      assertThat(cluster.isRunning(0)).isFalse();
    } else {
      assertThat(cluster.findDrainFailure(0).orElseThrow().toString()).contains(refusal);
      cluster.forceLeave(0).runFor(Duration.ofSeconds(20));
      assertThat(askWallet(1, "coins")).isEqualTo("START_FAILED");
    }
    cluster.restart(0).runFor(STEP_DURATION).leave(1).runFor(STEP_DURATION);

    assertThat(askWallet(0, "show")).isEqualTo(WALLET.toString());
  }

  private String askWallet(int node, String command) {
    Outcome<String> outcome =
        cluster.ask(node, createKind(Wallet.class, Encoding.DIRECT).getRef("a"), command);
    if (outcome instanceof Outcome.Ok<String> ok) {
      return ok.value();
    } else if (outcome instanceof Outcome.Refused<String> refused) {
      return refused.reason().name();
    }
    throw new IllegalStateException("command=" + command + " ended in " + outcome);
  }

  private static ActorKind<String, String> createKind(
      Class<? extends Balance> type, Encoding encoding) {
    ActorKind<String, String> kind =
        ActorKind.of(
            "wallet", Codecs.STRING, Codecs.STRING, () -> new WalletActor<>(type, encoding));
    return encoding == Encoding.DECLARED || encoding == Encoding.HELD_COMPRESSED
        ? kind.withState(Codecs.forType(type))
        : kind;
  }
}
