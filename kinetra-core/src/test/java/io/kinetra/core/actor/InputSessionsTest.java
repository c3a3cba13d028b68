package io.kinetra.core.actor;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.codec.DeltaCodec;
import io.kinetra.core.codec.InputHeader;
import io.kinetra.core.codec.InputOutcome;
import io.kinetra.core.codec.StreamStamp;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.Random;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class InputSessionsTest {
  private static final long NOW_SECONDS = 1_800_000_000;
  private static final long DAY_SECONDS = 86_400;

  private InputSessions sessions = new InputSessions();

  private void writeAndRestore() {
    byte[] bytes = sessions.toBytes();
    sessions = new InputSessions();
    sessions.replaceAll(bytes);
  }

  private InputSession findKey(String callerId, int keyIndex, long nowSeconds) {
    StreamStamp stamp = StreamStamp.forKey(callerId, "key-" + keyIndex);
    return sessions
        .getTable(InputHeader.Origin.KEY)
        .openSession(stamp.streamId(), stamp.input(), 0, nowSeconds);
  }

  private InputSession openSender(long streamId, long nowSeconds) {
    InputHeader header =
        new InputHeader(
            InputHeader.Type.OPEN, 0, 1, 1, false, false, null, InputHeader.Origin.ACTOR);
    return sessions.getSenders().openSession(streamId, header, streamId, nowSeconds);
  }

  @ParameterizedTest
  @EnumSource(InputHeader.Origin.class)
  void changesFewEncodedBytesWhenOneOfManySessionsIsUsedOrEnds(InputHeader.Origin origin) {
    SessionTable table = sessions.getTable(origin);
    long[] streamIds = new Random(1).longs(4_000).toArray();
    IntFunction<InputHeader> headers =
        index -> new InputHeader(InputHeader.Type.OPEN, index, 1, 1, false, false, null, origin);
    for (int index = 0; index < streamIds.length; index++) {
      table.openSession(streamIds[index], headers.apply(index), ~streamIds[index], NOW_SECONDS);
    }

    for (int index = 0; index < streamIds.length; index += 37) {
      byte[] base = sessions.toBytes();
      if (index % 2 == 0) {
        table.openSession(streamIds[index], headers.apply(index), 0, NOW_SECONDS).lastSequence++;
      } else {
        table.removeSession(streamIds[index]);
      }
      byte[] next = sessions.toBytes();

      byte[] delta = DeltaCodec.encode(base, next);
      assertThat(delta.length).as("index=%d", index).isLessThan(3_000);
      assertThat(DeltaCodec.apply(base, delta, next.length)).isEqualTo(next);
    }
  }

  @Test
  void refusesNewKeysPastTheLimitsUntilTheOldestExpire() {
    for (int index = 0; index < 1_024; index++) {
      findKey("ann", index, NOW_SECONDS).lastSequence = 1;
    }
    assertThat(findKey("ann", 1_024, NOW_SECONDS)).isNull();
    for (int index = 0; index < 3_072; index++) {
      assertThat(findKey("", index, NOW_SECONDS)).isNotNull();
    }
    writeAndRestore();

    assertThat(findKey("bob", 0, NOW_SECONDS + DAY_SECONDS)).isNull();
    assertThat(findKey("ann", 0, NOW_SECONDS + DAY_SECONDS).lastSequence).isOne();
    assertThat(findKey("ann", 0, NOW_SECONDS + DAY_SECONDS + 1).lastSequence).isZero();
  }

  @Test
  void keepsTheExpiriesAndRefusalsOfAWholeWindowInPlaceOfItsReplies() {
    InputOutcome refusal = InputOutcome.createRefusal("NOT_FOUND", "");
    IntFunction<InputOutcome> outcomes =
        sequence ->
            sequence % 2 == 0
                ? InputOutcome.EXPIRED
                : sequence % 21 == 0
                    ? refusal
                    : new InputOutcome(InputOutcome.Type.REPLIED, "", new byte[8]);
    InputSession written = new InputSession(1, 0);
    for (int sequence = 1; sequence <= 1_024; sequence++) {
      written.lastSequence = sequence;
      written.addOutcome(sequence, outcomes.apply(sequence), Integer.MAX_VALUE);
    }
    WireWriter writer = new WireWriter();
    written.write(writer);

    InputSession session = InputSession.read(new WireReader().wrap(writer.toByteArray()));

    assertThat(writer.getLength()).isLessThan(4_096);
    for (int sequence = 1; sequence <= 1_024; sequence++) {
      InputOutcome expected = outcomes.apply(sequence);
      InputOutcome actual = session.findOutcome(sequence, 0);
      assertThat(
              actual.isSameAs(expected)
                  || (expected.type() == InputOutcome.Type.REPLIED
                      && actual.type() == InputOutcome.Type.APPLIED))
          .as("sequence=%d", sequence)
          .isTrue();
    }
  }

  @Test
  void keepsTheOldestKeysWithoutTheirReplies() {
    InputOutcome reply = new InputOutcome(InputOutcome.Type.REPLIED, "", new byte[1_000]);
    for (int index = 0; index < 100; index++) {
      InputSession session = findKey("", index, NOW_SECONDS);
      session.lastSequence = 1;
      sessions
          .getTable(InputHeader.Origin.KEY)
          .addOutcome(StreamStamp.forKey("", "key-" + index).streamId(), session, 1, reply);
    }
    writeAndRestore();

    assertThat(sessions.toBytes().length).isLessThan(70_000);
    assertThat(findKey("", 0, NOW_SECONDS).lastSequence).isOne();
    assertThat(findKey("", 0, NOW_SECONDS).findOutcome(1, 0)).isEqualTo(InputOutcome.APPLIED);
    assertThat(findKey("", 99, NOW_SECONDS).findOutcome(1, 0).isSameAs(reply)).isTrue();
  }

  @Test
  void evictsAUsedSessionOnlyFromAFullTableAfterThirtyDaysAndRecordsThat() {
    long unusedId = openSender(-1, NOW_SECONDS - 601).id;
    for (int streamId = 1; streamId <= 4_096; streamId++) {
      openSender(streamId, NOW_SECONDS).isUsed = true;
    }
    assertThat(sessions.getSenders().mayBeEvicted(unusedId)).isFalse();
    assertThat(openSender(5_000, NOW_SECONDS + 30 * DAY_SECONDS)).isNull();

    long newId = openSender(5_000, NOW_SECONDS + 31 * DAY_SECONDS).id;
    writeAndRestore();

    assertThat(sessions.getSenders().mayBeEvicted(NOW_SECONDS << Integer.SIZE | 1)).isTrue();
    assertThat(sessions.getSenders().mayBeEvicted(newId)).isFalse();
  }
}
