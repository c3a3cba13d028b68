package io.kinetra.gateway;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.api.Reply;
import io.kinetra.api.Service;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.function.Supplier;

/** Rooms that store one text and publish it whenever it is set. */
final class TestApplication implements GatewayApplication {
  static final int LARGE_REPLY_LENGTH = 4 << 20;
  static final ActorKind<String, String> ROOM = createKind("room", Room::new);
  private static final ActorKind<String, String> HIDDEN = createKind("hidden", Room::new);
  private static final ActorKind<String, String> BROKEN =
      createKind("broken", Room::new).withActivationOnDemand();

  /** Its host fails to decode each message, as when it runs another version. */
  private static final ActorKind<String, String> UNREADABLE =
      ActorKind.of(
              "unreadable",
              new Codec<String>() {
                @Override
                public void encode(String value, WireWriter writer) {}

                @Override
                public String decode(WireReader reader) {
                  throw new IllegalArgumentException("private cause");
                }
              },
              Codecs.STRING,
              Room::new)
          .withActivationOnDemand();

  record Post(String text, int repeatCount) {
    Post {
      if (repeatCount < 1) {
        throw new IllegalArgumentException("repeatCount must be positive");
      }
    }
  }

  private static ActorKind<String, String> createKind(String name, Supplier<Room> factory) {
    return ActorKind.of(name, Codecs.STRING, Codecs.STRING, factory);
  }

  @Override
  public void configure(ApplicationBuilder builder) {
    builder.addKind(ROOM).addKind(HIDDEN).addKind(BROKEN).addKind(UNREADABLE);
    builder.addService(
        new Service() {
          @Override
          public void collectMetrics(MetricSink sink) {
            sink.addCounter("test_coins_total", "Coins of the test.", 7);
          }
        });
  }

  @Override
  public void configureRoutes(Routes routes) {
    routes
        .serveStaticFiles(TestApplication.class, "web")
        .expose(ROOM)
        .addMethod(
            "post",
            Post.class,
            (caller, post) -> caller.id() + ":" + post.text().repeat(post.repeatCount()))
        .addMethod("say", String.class, (caller, text) -> ":" + text)
        .addMethod("count", Long.class, (caller, number) -> ":" + number)
        .addMethod("name", caller -> "name")
        .addMethod("delay", caller -> "delay")
        .addMethod("throw", caller -> "throw")
        .addMethod("refuse", caller -> "refuse")
        .addMethod("unsaved", caller -> "unsaved")
        .addMethod("ignore", caller -> "ignore")
        .allowWatch("refresh");
    routes.expose(UNREADABLE).addMethod("name", caller -> "name");
    routes
        .expose(BROKEN)
        .addMethod("delay", caller -> "delay")
        .addMethod("name", caller -> "name")
        .addMethod(
            "fail",
            caller -> {
              throw new IllegalStateException("secret detail");
            })
        .addMethod(
            "error",
            caller -> {
              throw new AssertionError("secret detail");
            })
        .renderWith(
            name ->
                switch (name) {
                  case "error" -> throw new AssertionError("secret detail");
                  case "large", "delayed" -> "x".repeat(LARGE_REPLY_LENGTH);
                  default -> new Object();
                });
  }

  private static final class Room implements Actor<String, String> {
    private String text = "empty";

    @Override
    public void onMessage(
        ActorContext<String, String> context, String message, Reply<String> reply) {
      switch (message) {
        case "ignore" -> {}
        case "throw" -> throw new IllegalStateException("private cause");
        case "refuse" -> reply.refuse(Refusal.UNAVAILABLE, "the room is closed: private cause");
        case "unsaved" -> reply.fail(Outcome.Unknown.STORE_FAILURE_PREFIX + "private cause");
        case "delay" -> {
          context.publish("delaying");
          context.schedule(1_000_000_000, () -> reply.send("delayed"));
        }
        case ":finishLater" -> {
          context.schedule(500_000_000, () -> context.publish("result"));
          context.schedule(1_000_000_000, context::stop);
        }
        case ":finishLarge" -> {
          context.publish("x".repeat(3_000_000));
          context.stop();
        }
        case ":finish" -> {
          context.publish("result");
          context.stop();
        }
        case "name" -> reply.send(context.getSelf().getName());
        case "refresh" -> context.publish(text);
        default -> {
          text = message;
          context.publish(text);
          reply.send(text.substring(0, Math.min(text.length(), 100)));
        }
      }
    }

    @Override
    public byte[] saveState() {
      return text.getBytes(StandardCharsets.UTF_8);
    }

    @Override
    public void restoreState(byte[] state) {
      text = new String(state, StandardCharsets.UTF_8);
    }
  }
}
