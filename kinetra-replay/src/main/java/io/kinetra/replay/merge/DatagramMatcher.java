package io.kinetra.replay.merge;

import io.kinetra.core.model.NodeAddress;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Pairs each received control datagram with the sent one that has the same ends and content. */
final class DatagramMatcher {

  private final List<ProcessSurvey> surveys;
  private final Map<NodeAddress, LongArrayList> receiptsBySource = new HashMap<>();
  private final Map<NodeAddress, List<ProcessSurvey>> surveysByAddress;

  DatagramMatcher(List<ProcessSurvey> surveys) {
    this.surveys = surveys;
    this.surveysByAddress =
        surveys.stream().collect(Collectors.groupingBy(survey -> survey.process.getAddress()));
    for (ProcessSurvey survey : surveys) {
      for (int i = 0; i < survey.received.getCount(); i++) {
        receiptsBySource
            .computeIfAbsent(survey.received.getPeer(i), unused -> new LongArrayList())
            .add(DatagramLog.createReference(survey.process.index(), i));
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
          // Copies that are in flight together arrive one after another.
          while (low > 0 && isMatched(candidates.getLong(low - 1))) {
            low--;
          }
          return low == 0 ? DatagramLog.NO_MATCH : candidates.getLong(low - 1);
        },
        sendTime);
  }

  private interface Chooser {
    long chooseSend(long receipt, LongArrayList candidates);
  }

  private void matchEach(Chooser chooser, @Nullable LongUnaryOperator sendTime) {
    surveysByAddress.entrySet().parallelStream()
        .forEach(
            source -> {
              Long2ObjectOpenHashMap<LongArrayList> sendsByHash = indexSends(source.getValue());
              if (sendTime != null && source.getValue().size() > 1) {
                sendsByHash
                    .values()
                    .forEach(
                        sends ->
                            sends.sort(
                                (left, right) ->
                                    Long.compare(
                                        sendTime.applyAsLong(left), sendTime.applyAsLong(right))));
              }
              for (long receipt :
                  receiptsBySource
                      .getOrDefault(source.getKey(), new LongArrayList())
                      .toLongArray()) {
                DatagramLog received = surveys.get(DatagramLog.getProcessIndex(receipt)).received;
                LongArrayList candidates =
                    sendsByHash.get(received.getHash(DatagramLog.getIndex(receipt)));
                long send =
                    candidates == null
                        ? DatagramLog.NO_MATCH
                        : chooser.chooseSend(receipt, candidates);
                received.setMatch(DatagramLog.getIndex(receipt), send);
                if (send != DatagramLog.NO_MATCH) {
                  surveys
                      .get(DatagramLog.getProcessIndex(send))
                      .sent
                      .setMatch(DatagramLog.getIndex(send), receipt);
                }
              }
            });
  }

  private static Long2ObjectOpenHashMap<LongArrayList> indexSends(List<ProcessSurvey> senders) {
    Long2ObjectOpenHashMap<LongArrayList> sendsByHash = new Long2ObjectOpenHashMap<>();
    for (ProcessSurvey sender : senders) {
      for (int i = 0; i < sender.sent.getCount(); i++) {
        sendsByHash
            .computeIfAbsent(sender.sent.getHash(i), unused -> new LongArrayList(1))
            .add(DatagramLog.createReference(sender.process.index(), i));
      }
    }
    return sendsByHash;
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
