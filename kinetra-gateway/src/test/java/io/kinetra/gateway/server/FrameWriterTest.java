package io.kinetra.gateway.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A client that reads a long result is not stalled. */
class FrameWriterTest {
  private final OutputBudget budget = new OutputBudget(Long.MAX_VALUE);

  /** An unwritable channel with a long result, whose writes complete only when the test says so. */
  private final class SlowChannel extends ChannelOutboundHandlerAdapter {
    final List<ChannelPromise> writes = new ArrayList<>();
    final EmbeddedChannel channel = new EmbeddedChannel(this);

    SlowChannel(boolean usesParts) {
      channel.unsafe().outboundBuffer().setUserDefinedWritability(1, false);
      IoThread ioThread = new IoThread(channel.eventLoop(), /* node= */ null, 0);
      JsonWriter writer = new JsonWriter(channel, ioThread, budget, new UpdateBudget(0, budget));
      writer.setUsesParts(usesParts);
      writer.writeMessage(new byte[10 * FrameWriter.PART_LENGTH]);
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      ReferenceCountUtil.release(message);
      writes.add(promise);
    }
  }

  @Test
  void disconnectsOnlyTheClientThatHasReadNothing() throws InterruptedException {
    SlowChannel stalled = new SlowChannel(/* usesParts= */ true);
    List<SlowChannel> readers =
        List.of(new SlowChannel(/* usesParts= */ true), new SlowChannel(/* usesParts= */ false));
    Thread.sleep(TimeUnit.NANOSECONDS.toMillis(OutputBudget.STALL_TIMEOUT_NANOS) + 100);

    readers.forEach(reader -> reader.writes.get(0).trySuccess());
    budget.closeStalledChannels();

    stalled.channel.runPendingTasks();
    assertThat(stalled.channel.isOpen()).isFalse();
    for (SlowChannel reader : readers) {
      reader.channel.runPendingTasks();
      assertThat(reader.writes).hasSizeGreaterThan(1);
      assertThat(reader.channel.isOpen()).isTrue();
    }
  }
}
