package io.kinetra.cli.cluster;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorKind;
import io.kinetra.api.Application;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codecs;
import io.kinetra.store.DurableActor;
import io.kinetra.store.DurableKind;
import io.kinetra.store.JdbcCheckpointStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;

/** A release with durable wallets, and five faulty successors. */
public final class WalletReleases {
  record Balance(long coins) {}

  /** Has the schema of {@link Balance}, but rejects every stored value. */
  record StrictBalance(long coins) {
    StrictBalance {
      if (coins != 0) {
        throw new IllegalArgumentException("unknown currency");
      }
    }
  }

  record Deposit(long coins, long fee) {}

  record ReorderedDeposit(long fee, long coins) {}

  static final ActorKind<Deposit, Long> WALLET =
      createKind(
          new Balance(0),
          Deposit.class,
          (context, deposit, reply) -> {
            context.persist(
                new Balance(context.getState().coins() + deposit.coins() - deposit.fee()));
            reply.send(context.getState().coins());
          });

  /** Has no state to move, so a drain stops it. */
  static final ActorKind<Long, Long> LOBBY =
      createLobbyKind(() -> (context, message, reply) -> reply.send(message));

  private WalletReleases() {}

  /** Returns a class path entry in {@code directory} that provides {@code application}. */
  static Path writeRelease(Path directory, Class<?> application) throws IOException {
    Path release = directory.resolve(application.getSimpleName());
    Files.writeString(
        Files.createDirectories(release.resolve("META-INF/services"))
            .resolve(Application.class.getName()),
        application.getName());
    return release;
  }

  private static ActorKind<Long, Long> createLobbyKind(Supplier<Actor<Long, Long>> factory) {
    return ActorKind.of("lobby", Codecs.LONG, Codecs.LONG, factory).withActivationOnDemand();
  }

  @SuppressWarnings("unchecked")
  private static <S, M> ActorKind<M, Long> createKind(
      S initialState, Class<M> messageType, DurableActor<S, M, Long> actor) {
    return DurableKind.of(
            "wallet",
            Codecs.forType((Class<S>) initialState.getClass()),
            () -> initialState,
            Codecs.forType(messageType),
            Codecs.LONG,
            () -> actor)
        .toKind();
  }

  private abstract static class WalletApplication implements Application {
    abstract ActorKind<?, Long> getKind();

    ActorKind<Long, Long> getLobbyKind() {
      return LOBBY;
    }

    @Override
    public void configure(ApplicationBuilder builder) {
      JdbcCheckpointStore.openDefault().configure(builder);
      builder.setVersion(getClass().getSimpleName()).addKind(getKind()).addKind(getLobbyKind());
    }
  }

  /** Works. */
  public static class Good extends WalletApplication {
    @Override
    ActorKind<?, Long> getKind() {
      return WALLET;
    }
  }

  /** Cannot read a stored wallet. */
  public static final class Unreadable extends WalletApplication {
    @Override
    ActorKind<?, Long> getKind() {
      return createKind(
          new StrictBalance(0), Deposit.class, (context, deposit, reply) -> reply.send(-1L));
    }
  }

  /** Would misread every deposit. */
  public static final class Reordered extends WalletApplication {
    @Override
    ActorKind<?, Long> getKind() {
      return createKind(
          new Balance(0), ReorderedDeposit.class, (context, deposit, reply) -> reply.send(-1L));
    }
  }

  /** Starts its wallets, whose handler throws. */
  public static final class Throwing extends WalletApplication {
    @Override
    ActorKind<?, Long> getKind() {
      return createKind(
          new Balance(0),
          Deposit.class,
          (context, deposit, reply) -> {
            throw new ArithmeticException("no exchange rate");
          });
    }
  }

  /** Would start every wallet blank, under another kind's name. */
  public static final class Renamed extends WalletApplication {
    @Override
    ActorKind<?, Long> getKind() {
      return DurableKind.<Long, Long, Long>of(
              "purse",
              Codecs.LONG,
              () -> 0L,
              Codecs.LONG,
              Codecs.LONG,
              () -> (context, message, reply) -> reply.send(context.getState()))
          .toKind();
    }
  }

  /** Cannot start a lobby. */
  public static final class WithoutLobbies extends Good {
    @Override
    ActorKind<Long, Long> getLobbyKind() {
      return createLobbyKind(
          () -> {
            throw new NoClassDefFoundError("Lobby");
          });
    }
  }
}
