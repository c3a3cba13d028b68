package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Reply;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.sim.SimulatedCluster;
import java.time.Duration;
import java.util.Base64;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A moved state that consists of more than one value visits another release. */
class CompositeStateTest {
  private static final String WHOLE_STATE =
      "NewHeader[owner=ann, rank=3] NewPurse[coins=5, gems=9] 4";

  private enum Layout {
    /** A header, then the purse. */
    PAIR,
    /** A header whose payload is the encoded purse. */
    ENVELOPE,
    /** Two purses, then the header. */
    REPEATED_TYPE,
    /** Like {@link #PAIR}, in Base64. The save resets the count, as if it emptied a queue. */
    CONSUMING,
    /** Like {@link #PAIR}, in Base64. Each save ends with another number. */
    NONCE
  }

  record OldHeader(byte[] payload, String owner) {}

  record NewHeader(byte[] payload, String owner, int rank) {}

  record OldPurse(long coins) {}

  record NewPurse(long coins, long gems) {}

  record SwappedPurse(long gems, long coins) {}

  /** The types of one release. */
  private record Release<H, P>(Class<H> headerType, Class<P> purseType) {
    ActorKind<String, String> createKind(Layout layout) {
      return ActorKind.of("player", Codecs.STRING, Codecs.STRING, () -> new Player<>(this, layout))
          .withActivationOnDemand();
    }
  }

  private static final Release<?, ?> NEW = new Release<>(NewHeader.class, NewPurse.class);
  private static final Release<?, ?> OLD = new Release<>(OldHeader.class, OldPurse.class);

  private static final class Player<H, P> implements Actor<String, String> {
    private final Release<H, P> release;
    private final Layout layout;
    private H header;
    private P purse;
    private int pendingCount;
    private int saveCount;

    Player(Release<H, P> release, Layout layout) {
      this.release = release;
      this.layout = layout;
    }

    @Override
    public void onMessage(
        ActorContext<String, String> context, String command, Reply<String> reply) {
      if (command.equals("fill")) {
        header = release.headerType().cast(new NewHeader(null, "ann", 3));
        purse = release.purseType().cast(new NewPurse(5, 9));
        pendingCount = 4;
      }
      reply.send((header + " " + purse + " " + pendingCount).replaceAll("payload=.*?, ", ""));
    }

    @Override
    public byte[] saveState() {
      Codec<P> purseCodec = Codecs.forType(release.purseType());
      WireWriter writer = new WireWriter();
      if (layout == Layout.REPEATED_TYPE) {
        purseCodec.encode(purse, writer);
        purseCodec.encode(purse, writer);
      }
      byte[] payload = layout == Layout.ENVELOPE ? Codecs.toBytes(purseCodec, purse) : null;
      Object outer =
          header instanceof NewHeader newHeader
              ? new NewHeader(payload, newHeader.owner(), newHeader.rank())
              : new OldHeader(payload, ((OldHeader) header).owner());
      Codecs.forType(release.headerType()).encode(release.headerType().cast(outer), writer);
      if (payload == null && layout != Layout.REPEATED_TYPE) {
        purseCodec.encode(purse, writer);
      }
      writer.writeInt(pendingCount).writeInt(layout == Layout.NONCE ? saveCount++ : 0);
      pendingCount = layout == Layout.CONSUMING ? 0 : pendingCount;
      return isText() ? Base64.getEncoder().encode(writer.toByteArray()) : writer.toByteArray();
    }

    @Override
    public void restoreState(byte[] bytes) {
      if (isText() && bytes.length < 16) {
        throw new IllegalArgumentException("the state has length=" + bytes.length);
      }
      Codec<P> purseCodec = Codecs.forType(release.purseType());
      WireReader reader =
          new WireReader().wrap(isText() ? Base64.getDecoder().decode(bytes) : bytes);
      if (layout == Layout.REPEATED_TYPE) {
        purse = purseCodec.decode(reader);
        purse = purseCodec.decode(reader);
      }
      header = Codecs.forType(release.headerType()).decode(reader);
      if (layout == Layout.ENVELOPE) {
        purse =
            Codecs.fromBytes(
                purseCodec,
                header instanceof NewHeader newHeader
                    ? newHeader.payload()
                    : ((OldHeader) header).payload());
      } else if (layout != Layout.REPEATED_TYPE) {
        purse = purseCodec.decode(reader);
      }
      pendingCount = reader.readInt();
    }

    private boolean isText() {
      return layout == Layout.CONSUMING || layout == Layout.NONCE;
    }
  }

  private SimulatedCluster cluster;
  private ActorKind<String, String> kind;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  private String sendCommand(String command) {
    Outcome<String> outcome = cluster.ask(0, kind.getRef("a"), command);
    return outcome instanceof Outcome.Ok<String> ok ? ok.value() : outcome.toString();
  }

  private void deployRelease(Release<?, ?> release, Layout layout) {
    kind = release.createKind(layout);
    for (int node : new int[] {1, 0}) {
      cluster
          .forceLeave(node)
          .runUntil("the drain", Duration.ofSeconds(40), () -> !cluster.isRunning(node))
          .restart(node)
          .runFor(Duration.ofSeconds(3));
    }
  }

  private void fillAndDeploy(Release<?, ?> release, Layout layout) {
    kind = NEW.createKind(layout);
    cluster = SimulatedCluster.builder(1, 2).addApplication(app -> app.addKind(kind)).start();
    cluster.runUntilConverged(Duration.ofSeconds(10));
    sendCommand("fill");
    deployRelease(release, layout);
  }

  private String readAfterRollback(Layout layout) {
    fillAndDeploy(OLD, layout);
    deployRelease(NEW, layout);
    return sendCommand("show");
  }

  @ParameterizedTest
  @EnumSource(names = {"PAIR", "ENVELOPE"})
  void keepsTheAppendedComponentsOfBothValues(Layout layout) {
    assertThat(readAfterRollback(layout)).isEqualTo(WHOLE_STATE);
  }

  @ParameterizedTest
  @EnumSource(names = {"PAIR", "ENVELOPE"})
  void doesNotMisreadTheSecondValue(Layout layout) {
    fillAndDeploy(new Release<>(NewHeader.class, SwappedPurse.class), layout);
    assertThat(sendCommand("show")).contains("START_FAILED");
    deployRelease(NEW, layout);

    assertThat(sendCommand("show")).isEqualTo(WHOLE_STATE);
  }

  @Test
  void movesTheFirstResultOfASaveThatConsumesTheState() {
    assertThat(readAfterRollback(Layout.CONSUMING)).contains("owner=ann", "coins=5").endsWith(" 4");
  }

  @Test
  void keepsTheAppendedComponentsOfASaveThatIsNotRepeatable() {
    assertThat(readAfterRollback(Layout.NONCE)).isEqualTo(WHOLE_STATE);
  }

  @Test
  void keepsTheAppendedComponentsOfASecondValueOfOneType() {
    assertThat(readAfterRollback(Layout.REPEATED_TYPE)).isEqualTo(WHOLE_STATE);
  }

  /** Its second purse is encoded before the save, and has the same bytes as the first. */
  private static final class Collector implements Actor<String, String> {
    private static final Codec<NewPurse> PURSE = Codecs.forType(NewPurse.class);
    private static final Codec<SwappedPurse> SWAPPED = Codecs.forType(SwappedPurse.class);
    private static final byte[] LOG = Codecs.toBytes(SWAPPED, new SwappedPurse(1, 1));

    private final boolean isFallback;
    private final boolean hasKnownLayout;
    private NewPurse purse = new NewPurse(0, 0);

    Collector(boolean isFallback, boolean hasKnownLayout) {
      this.hasKnownLayout = hasKnownLayout;
      this.isFallback = isFallback;
    }

    @Override
    public void onMessage(
        ActorContext<String, String> context, String command, Reply<String> reply) {
      purse = command.equals("fill") ? new NewPurse(1, 1) : purse;
      reply.send(purse.toString());
    }

    @Override
    public byte[] saveState() {
      WireWriter writer = new WireWriter();
      PURSE.encode(purse, writer);
      writer.writeRawBytes(LOG, 0, LOG.length);
      if (!hasKnownLayout) {
        return Base64.getEncoder().encode(writer.toByteArray());
      }
      Codecs.forType(NewHeader.class).encode(new NewHeader(new byte[0], "", 0), writer);
      return writer.toByteArray();
    }

    @Override
    public void restoreState(byte[] text) {
      if (!hasKnownLayout && text.length < 16) { // So that no probe finds a layout.
        throw new IllegalArgumentException("the state has length=" + text.length);
      }
      byte[] bytes = hasKnownLayout ? text : Base64.getDecoder().decode(text);
      if (isFallback) {
        catchThrowable(() -> Codecs.forType(NewHeader.class).decode(new WireReader().wrap(bytes)));
      }
      WireReader reader = new WireReader().wrap(bytes);
      purse = PURSE.decode(reader);
      if (!isFallback) {
        SWAPPED.decode(reader);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void restoresAValueWhoseBytesAnotherCodecReadsToo(boolean isFallback, boolean hasKnownLayout) {
    kind =
        ActorKind.of(
                "player",
                Codecs.STRING,
                Codecs.STRING,
                () -> new Collector(isFallback, hasKnownLayout))
            .withActivationOnDemand();
    cluster = SimulatedCluster.builder(1, 2).addApplication(app -> app.addKind(kind)).start();
    cluster.runUntilConverged(Duration.ofSeconds(10));
    sendCommand("fill");

    for (int node : new int[] {1, 0}) {
      cluster
          .forceLeave(node)
          .runUntil("the drain", Duration.ofSeconds(40), () -> !cluster.isRunning(node))
          .restart(node)
          .runFor(Duration.ofSeconds(3));
    }

    assertThat(sendCommand("get")).isEqualTo("NewPurse[coins=1, gems=1]");
  }
}
