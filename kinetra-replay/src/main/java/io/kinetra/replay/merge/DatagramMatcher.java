package io.kinetra.replay.merge;

import io.kinetra.replay.source.Parallel;
import io.kinetra.trace.NodeAddresses;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Pairs each received control datagram with the sent one that has the same ends and content. */
final class DatagramMatcher {
  private interface Chooser {
    long chooseSend(long receipt, LongArrayList candidates);
  }

  private final List<ProcessSurvey> surveys;
  private final List<List<ProcessSurvey>> surveysByNode = new ArrayList<>();
  private final List<LongArrayList> receiptsBySource = new ArrayList<>();

  DatagramMatcher(List<ProcessSurvey> surveys, int nodeCount) {
    this.surveys = surveys;
    for (int node = 0; node < nodeCount; node++) {
      surveysByNode.add(new ArrayList<>());
      receiptsBySource.add(new LongArrayList());
    }
    for (ProcessSurvey survey : surveys) {
      surveysByNode.get(survey.node).add(survey);
      for (int i = 0; i < survey.received.getCount(); i++) {
        if (survey.received.getPeer(i) != NodeAddresses.NO_NODE) {
          receiptsBySource
              .get(survey.received.getPeer(i))
              .add(DatagramLog.createReference(survey.process.index(), i));
        }
      }
    }
  }

  /** Pairs the datagrams whose content was sent only once, which needs no common clock. */
  void matchUnique() {
    matchEach(
        (receipt, candidates) ->
            candidates.size() == 1 ? candidates.getLong(0) : DatagramLog.NO_MATCH,
        null);
  }

  /** Pairs every receipt with the latest earlier copy, replacing the earlier pairing. */
  void matchByTime(List<ProcessClock> clocks, long clockErrorNanos) {
    surveys.forEach(survey -> survey.sent.clearMatches());
    LongUnaryOperator sendTime =
        send -> getRunNanos(clocks, send, surveys.get(DatagramLog.getProcessIndex(send)).sent);
    matchEach(
        (receipt, candidates) -> {
          long latestNanos =
              clockErrorNanos
                  + getRunNanos(
                      clocks, receipt, surveys.get(DatagramLog.getProcessIndex(receipt)).received);
          int low = 0;
          for (int high = candidates.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (sendTime.applyAsLong(candidates.getLong(middle)) <= latestNanos) {
              low = middle + 1;
            } else {
              high = middle;
            }
          }
          // Repeated bytes align no clocks, so their own copy may seem to be sent slightly later.
          if (low < candidates.size()
              && (low == 0 || isMatched(candidates.getLong(low - 1)))
              && !isMatched(candidates.getLong(low))
              && sendTime.applyAsLong(candidates.getLong(low)) - latestNanos
                  <= DatagramLog.MAX_DRIFT_NANOS) {
            return candidates.getLong(low);
          }
          // Copies that are in flight together arrive one after another.
          while (low > 0 && isMatched(candidates.getLong(low - 1))) {
            low--;
          }
          return low == 0 ? DatagramLog.NO_MATCH : candidates.getLong(low - 1);
        },
        sendTime);
  }

  private void matchEach(Chooser chooser, @Nullable LongUnaryOperator sendTime) {
    Parallel.mapLongestFirst(
        IntStream.range(0, surveysByNode.size()).boxed().toList(),
        source -> receiptsBySource.get(source).size(),
        source -> {
          matchSource(source, chooser, sendTime);
          return source;
        });
  }

  private void matchSource(int source, Chooser chooser, @Nullable LongUnaryOperator sendTime) {
    Long2ObjectOpenHashMap<LongArrayList> sendsByKey = new Long2ObjectOpenHashMap<>();
    for (ProcessSurvey sender : surveysByNode.get(source)) {
      for (int i = 0; i < sender.sent.getCount(); i++) {
        sendsByKey
            .computeIfAbsent(
                createKey(sender.sent.getPeer(i), sender.sent.getHash(i)),
                unused -> new LongArrayList(1))
            .add(DatagramLog.createReference(sender.process.index(), i));
      }
    }
    if (sendTime != null && surveysByNode.get(source).size() > 1) {
      for (LongArrayList sends : sendsByKey.values()) {
        sends.sort(
            (left, right) -> Long.compare(sendTime.applyAsLong(left), sendTime.applyAsLong(right)));
      }
    }
    for (long receipt : receiptsBySource.get(source).toLongArray()) {
      ProcessSurvey receiver = surveys.get(DatagramLog.getProcessIndex(receipt));
      int index = DatagramLog.getIndex(receipt);
      LongArrayList candidates =
          sendsByKey.get(createKey(receiver.node, receiver.received.getHash(index)));
      long send =
          candidates == null ? DatagramLog.NO_MATCH : chooser.chooseSend(receipt, candidates);
      receiver.received.setMatch(index, send);
      if (send != DatagramLog.NO_MATCH) {
        surveys
            .get(DatagramLog.getProcessIndex(send))
            .sent
            .setMatch(DatagramLog.getIndex(send), receipt);
      }
    }
  }

  private static long createKey(int destination, int hash) {
    return (long) destination << Integer.SIZE | Integer.toUnsignedLong(hash);
  }

  private boolean isMatched(long send) {
    return surveys.get(DatagramLog.getProcessIndex(send)).sent.getMatch(DatagramLog.getIndex(send))
        != DatagramLog.NO_MATCH;
  }

  private static long getRunNanos(List<ProcessClock> clocks, long reference, DatagramLog log) {
    return clocks
        .get(DatagramLog.getProcessIndex(reference))
        .toRunTime(log.getLocalNanos(DatagramLog.getIndex(reference)));
  }
}
