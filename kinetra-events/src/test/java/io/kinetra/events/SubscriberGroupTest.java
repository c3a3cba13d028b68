package io.kinetra.events;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.events.follow.SubscriberGroup;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A group whose reads, updates and tasks the test delivers. */
class SubscriberGroupTest implements SubscriberGroup.Environment<Cursor> {
  private static final long TOKEN = 7;

  private final EventLog log = new EventLog();
  private final Queue<Runnable> tasks = new ArrayDeque<>();

  /** The replies to reads, which the log has computed already. */
  private final Queue<Runnable> replies = new ArrayDeque<>();

  private final SubscriberGroup<Cursor> group = new SubscriberGroup<>(this);
  private int readCount;
  private boolean isTopicUnavailable;

  private final class Client implements SubscriberGroup.Sink<Cursor> {
    final List<String> entries = new ArrayList<>();

    Client() {
      group.addSubscriber(TopicMessage.Read.END, this);
    }

    Client(long offset) {
      group.addSubscriber(new TopicMessage.Read(new Cursor(TOKEN, offset), false), this);
    }

    @Override
    public boolean canSend() {
      return true;
    }

    @Override
    public void sendPosition(Cursor cursor, boolean isGap) {
      entries.add((isGap ? "gap " : "at ") + cursor.offset());
    }

    @Override
    public boolean trySendEvent(Cursor event) {
      return entries.add(Long.toString(event.offset()));
    }
  }

  SubscriberGroupTest() {
    log.open(TOKEN);
  }

  @Override
  public long getNanoTime() {
    return 0;
  }

  @Override
  public void scheduleTask(long delayNanos, Runnable task) {
    tasks.add(task);
  }

  @Override
  public void requestPage(TopicMessage.Read read, Consumer<@Nullable EventPage> callback) {
    readCount++;
    EventPage page = isTopicUnavailable ? null : log.readPage(read);
    replies.add(() -> callback.accept(page));
  }

  @Override
  public Cursor convertEvent(Cursor cursor, byte[] event) {
    return cursor;
  }

  private EventPage appendEvent() {
    return log.appendEvent(TOKEN, new byte[0], new byte[0], 1 << 20);
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  private void runTasksAndReplies() {
    for (runTasks(); !replies.isEmpty(); runTasks()) {
      replies.remove().run();
    }
  }

  @Test
  void resumesThousandsWithOneReadAndThenNeedsNone() {
    appendEvent();
    appendEvent();
    List<Client> clients = IntStream.range(0, 5_000).mapToObj(i -> new Client(i % 2)).toList();
    runTasksAndReplies();
    group.handleUpdate(appendEvent());
    tasks.remove().run();
    assertThat(clients).as("one task serves a slice").anyMatch(c -> !c.entries.contains("3"));
    runTasksAndReplies();

    assertThat(readCount).isEqualTo(1);
    assertThat(clients)
        .extracting(client -> client.entries)
        .containsOnly(List.of("at 0", "1", "2", "3"), List.of("at 1", "2", "3"));
  }

  @Test
  void readsTheEventsOfSkippedUpdates() {
    Client client = new Client(0);
    runTasksAndReplies();
    appendEvent();
    group.handleUpdate(appendEvent());
    runTasksAndReplies();

    assertThat(client.entries).containsExactly("at 0", "1", "2");
  }

  @Test
  void readsAgainIfAnEventFallsBetweenTheReadAndTheAttach() {
    Client client = new Client(0);
    runTasks();
    appendEvent();
    group.handleAttach();
    runTasksAndReplies();

    assertThat(client.entries).containsExactly("at 0", "1");
  }

  @Test
  void givesNoGapToASubscriberWhoseCursorAnotherHasGuessed() {
    Client guessing = new Client(1);
    runTasks();
    appendEvent();
    Client honest = new Client(1);
    runTasksAndReplies();

    assertThat(guessing.entries).containsExactly("gap 0");
    assertThat(honest.entries).containsExactly("at 1");
  }

  @Test
  void startsBeforeAnUpdateThatPrecedesTheNextPass() {
    group.handleUpdate(appendEvent());
    Client client = new Client();
    group.handleUpdate(appendEvent());
    runTasksAndReplies();

    assertThat(client.entries).containsExactly("at 1", "2");
  }

  @Test
  void beginsWithAGapIfTheFirstReadHasFailed() {
    isTopicUnavailable = true;
    Client client = new Client();
    runTasks();
    isTopicUnavailable = false;
    appendEvent();
    runTasksAndReplies();

    assertThat(client.entries).containsExactly("gap 1");
  }
}
