package io.kinetra.workload;

import io.kinetra.api.ActorSystem;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.core.codec.InputOutcome;
import io.kinetra.core.data.stream.InputSender;
import io.kinetra.core.random.SeededRandom;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One connection of a client, with both its ends, as in docs/reference/protocol.md. It stalls at
 * times, and the client may then abandon it. Its gateway does not notice that, and sends what was
 * under way.
 */
final class InputConnection implements InputSender.Listener {
  private static final long MAX_STALL_NANOS = 3_000_000_000L;
  private static final long MAX_LIFETIME_NANOS = 3_000_000_000L;
  private static final long IDLE_TIMEOUT_NANOS = 15_000_000_000L;
  private static final int TICKS_PER_STALL = 200;
  private static final int TICKS_PER_READ = 50;
  private static final int WINDOW_COUNT = 1_024;

  private final InputLoad load;
  private final ActorSystem system;
  private final InputClient client;
  private final int epoch;
  private final Consumer<String> reporter;
  private final Queue<Runnable> uplink = new ArrayDeque<>();
  private final Queue<Runnable> downlink = new ArrayDeque<>();
  private long stallEndNanos;
  private long lastReadNanos;
  private long tickCount;
  private boolean isChannelOpen;

  /** The gateway's end of the channel. */
  private @Nullable InputSender<InputActors.Message> sender;

  InputConnection(InputLoad load, ActorSystem system, InputClient client) {
    this.load = load;
    this.system = system;
    this.client = client;
    epoch = ++client.epoch;
    reporter = load.createReporter(system, client);
    lastReadNanos = load.getTrueNanos();
  }

  /** Returns false once the gateway has closed this connection. */
  boolean runTick() {
    long nowNanos = load.getTrueNanos();
    if (!system.isReady()
        || (epoch != client.epoch && nowNanos - lastReadNanos > IDLE_TIMEOUT_NANOS)) {
      close();
      return false;
    }
    if (epoch == client.epoch) {
      lastReadNanos = nowNanos;
      runClient(nowNanos);
    }
    while (nowNanos >= stallEndNanos && !uplink.isEmpty()) {
      uplink.remove().run();
    }
    return true;
  }

  void close() {
    if (sender != null) {
      sender.stop();
    }
  }

  private void runClient(long nowNanos) {
    if (nowNanos >= stallEndNanos) {
      client.lastHeardNanos = nowNanos;
      if (load.random.nextInt(TICKS_PER_STALL) == 0) {
        stallEndNanos = nowNanos + load.random.nextLong(MAX_STALL_NANOS);
      }
    }
    while (nowNanos >= stallEndNanos && !downlink.isEmpty()) {
      downlink.remove().run();
    }
    double meanCount = load.spec.rate() * InputLoad.TICK_NANOS / 1e9;
    for (int count = (int) (meanCount + load.random.nextDouble()); count > 0; count--) {
      addInput(nowNanos);
    }
    if (!isChannelOpen && client.firstUnconfirmed < client.getNextSequence()) {
      openChannel();
    }
    if (++tickCount % TICKS_PER_READ == 0) {
      readState();
    }
  }

  private void addInput(long nowNanos) {
    if (client.getNextSequence() - client.firstUnconfirmed >= WINDOW_COUNT) {
      return;
    }
    SeededRandom random = load.random;
    InputClient.Action action =
        random.nextDouble() < load.spec.failureShare()
            ? InputClient.Action.THROW
            : switch (random.nextInt(10)) {
              case 0 -> InputClient.Action.REFUSE;
              case 1 -> InputClient.Action.PERSIST;
              default -> InputClient.Action.SET_STATE;
            };
    long expiryNanos =
        random.nextInt(3) == 0
            ? nowNanos + random.nextLong(MAX_LIFETIME_NANOS)
            : InputSender.NO_EXPIRY;
    InputClient.Input input =
        new InputClient.Input(
            client.getNextSequence(),
            action,
            random.nextInt(5) == 0,
            expiryNanos,
            load.checker.getFailureCount(client));
    client.inputs.add(input);
    if (isChannelOpen && client.sessionId != 0) {
      sendInput(input);
    }
  }

  private void openChannel() {
    isChannelOpen = true;
    InputSender.Position position =
        new InputSender.Position(
            client.index,
            client.index,
            client.sessionId,
            client.firstUnconfirmed,
            Math.max(client.firstUnconfirmed, client.firstUnsent));
    uplink.add(
        () -> sender = new InputSender<>(system, load.actors.getRef(client), position, this));
    if (client.sessionId != 0) {
      sendUnconfirmedInputs();
    }
  }

  private void sendUnconfirmedInputs() {
    for (long sequence = client.firstUnconfirmed; sequence < client.getNextSequence(); sequence++) {
      sendInput(client.getInput(sequence));
    }
  }

  private void sendInput(InputClient.Input input) {
    long firstUnconfirmed = client.firstUnconfirmed;
    client.firstUnsent = Math.max(client.firstUnsent, input.sequence() + 1);
    uplink.add(
        () -> {
          long expiryNanos =
              input.expiryNanos() == InputSender.NO_EXPIRY
                  ? InputSender.NO_EXPIRY
                  : input.expiryNanos() - load.getTrueNanos() + system.getNanoTime();
          if (sender != null) {
            sender.addInput(
                new InputActors.Message(client.index, input.sequence()),
                new InputSender.Options(firstUnconfirmed, input.isReplyExpected(), expiryNanos));
          }
        });
  }

  private void readState() {
    BitSet confirmedBefore = (BitSet) client.confirmedInputs.clone();
    system.ask(
        load.actors.getRef(client),
        new InputActors.Message(client.index, InputActors.READ),
        outcome -> {
          if (outcome instanceof Outcome.Ok<long[]> ok) {
            load.checker.checkRead(
                client,
                client.selectSequences(BitSet.valueOf(ok.value())),
                confirmedBefore,
                reporter);
          } else {
            client.stalledReadCount = 0;
          }
          if (outcome instanceof Outcome.Refused<?> refused) {
            load.noteRefusal(system, client, refused.reason().name());
          }
        });
  }

  private InputClient.Input takeUnconfirmedInput() {
    client.stalledReadCount = 0;
    return client.getInput(client.firstUnconfirmed++);
  }

  @Override
  public void onOpened(long sessionId) {

    downlink.add(
        () -> {
          client.sessionId = sessionId;
          sendUnconfirmedInputs();
        });
  }

  @Override
  public void onOutcome(
      long sequence, boolean isReplyExpected, InputOutcome outcome, long fencingToken) {
    if (outcome.type() == InputOutcome.Type.REFUSED) {
      load.noteRefusal(system, client, outcome.reason());
    }
    downlink.add(
        () -> {
          InputClient.Input input = takeUnconfirmedInput();
          if (input.sequence() != sequence) {
            reporter.accept(
                "got the outcome of input=" + sequence + " in place of input=" + input.sequence());
          }
          switch (outcome.type()) {
            case APPLIED -> load.checker.checkConfirmation(client, input, null, reporter);
            case REPLIED ->
                load.checker.checkConfirmation(
                    client,
                    input,
                    Codecs.fromBytes(
                        load.actors.getRef(client).kind().replyCodec(), outcome.body())[0],
                    reporter);
            case REFUSED ->
                load.checker.checkRefusal(
                    client, input, outcome.reason(), load.getTrueNanos(), reporter);
            case UNKNOWN ->
                load.checker.checkUnknown(client, input, /* isStateLost= */ false, reporter);
          }
        });
  }

  @Override
  public void onEnded(long firstUnapplied, Outcome.@Nullable Refused<?> refusal) {
    sender = null;
    if (refusal != null) {
      load.noteRefusal(system, client, refusal.reason().name());
    }
    downlink.add(
        () -> {
          boolean isStateLost = refusal != null && refusal.reason() == Refusal.STATE_LOST;
          while (client.firstUnconfirmed < firstUnapplied) {
            load.checker.checkUnknown(client, takeUnconfirmedInput(), isStateLost, reporter);
          }
          while (refusal != null && client.firstUnconfirmed < client.getNextSequence()) {
            load.checker.checkRefusal(
                client,
                takeUnconfirmedInput(),
                refusal.reason().name(),
                load.getTrueNanos(),
                reporter);
          }
          client.sessionId = 0;
          client.firstUnsent = client.firstUnconfirmed;
          isChannelOpen = false;
        });
  }
}
