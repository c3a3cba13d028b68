package io.kinetra.verify.check;

import io.kinetra.trace.DeliveryParts;
import io.kinetra.trace.Records;
import io.kinetra.trace.RequestResult;
import io.kinetra.trace.Sequences;
import io.kinetra.trace.WorkloadNames;
import io.kinetra.verify.model.GroundTruth;
import io.kinetra.verify.model.Limits;
import io.kinetra.verify.report.Violations;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * S3, for the messages of one sender process: each is handled at most once and in order for its
 * activation, each ends by its deadline, a refused one is never handled, and a reply comes from the
 * invocation that handled it. The two ends of a message may arrive here in either order.
 */
final class DeliveryChecker {
  /**
   * How long an unhandled message stays in the window, where a late invocation is checked for
   * order.
   */
  private static final long RETENTION_NANOS = 30 * Limits.SECOND;

  /** The entries that all windows together may retain for that purpose. */
  private static final int RETAINED_ENTRY_COUNT = 16 << 20;

  private static final int MAX_WINDOW_SIZE = 1 << 25;

  private final CheckContext context;
  private final int sender;
  private final int startIndex;
  private final Violations violations;
  private final RequestWindow window = new RequestWindow();

  /** The messages before the window that were not handled, as bits; all others were. */
  private final Long2LongOpenHashMap refusedWords = new Long2LongOpenHashMap(2);

  private final Long2LongOpenHashMap unhandledWords = new Long2LongOpenHashMap(2);

  /** For each host, the low bits of 1 more than the highest counter that it has handled. */
  private final int[] handledLimits;

  DeliveryChecker(CheckContext context, int sender, int startIndex, Violations violations) {
    this.context = context;
    this.sender = sender;
    this.startIndex = startIndex;
    this.violations = violations;
    handledLimits = new int[context.getManifest().nodeCount()];
  }

  /** Checks a request that ended well after its deadline and after its sender's latest pause. */
  static void checkDeadline(
      ClusterEvent.LateRequest late, GroundTruth truth, Violations violations) {
    Records.Request request = late.request();
    if (truth.holdsThroughout(
        request.startNanos(),
        late.timeNanos(),
        situation -> !situation.network().isSlow(late.node()))) {
      violations.add(
          DeliveryParts.DEADLINE,
          late.timeNanos(),
          late.node(),
          "request_id=%s ended %.3f s after its start; expected at most 2 s",
          Sequences.formatRequestId(late.node(), request.sequence()),
          (late.timeNanos() - request.startNanos()) / 1e9);
    }
  }

  /** Applies the present row of {@code log}. */
  void apply(DeliveryLog log) {
    long counter = Sequences.getCounter(log.getSequence());
    if (counter - window.getHead() >= MAX_WINDOW_SIZE) {
      report(
          DeliveryParts.DEADLINE,
          log.getTimeNanos(),
          counter,
          "is more than " + MAX_WINDOW_SIZE + " messages ahead of an unfinished one");
    } else if (counter < window.getHead()) {
      applyRetired(log, counter);
    } else {
      window.extend(counter, log.getTimeNanos());
      if (log.isHandled()) {
        applyHandled(log, counter);
      } else {
        applyEnd(log, counter);
      }
    }
  }

  /** Removes the finished messages from the window, and reports those that cannot finish now. */
  void retire(long nowNanos, boolean isFinal, GroundTruth truth) {
    window.trim();
    while (window.getSize() > 0) {
      long counter = window.getHead();
      int flags = window.getFlags(counter);
      if ((flags & RequestWindow.HANDLED) == 0 || (flags & RequestWindow.ENDED) == 0) {
        if (!tryRetireIncomplete(counter, flags, nowNanos, isFinal, truth)) {
          return;
        }
      }
      window.removeHead();
    }
  }

  private boolean tryRetireIncomplete(
      long counter, int flags, long nowNanos, boolean isFinal, GroundTruth truth) {
    long sentNanos = window.getTimeNanos(counter);
    boolean isExpired = isFinal || nowNanos - sentNanos > RETENTION_NANOS;
    if ((flags & RequestWindow.REFUSED) != 0) {
      setBit(refusedWords, counter);
      return true;
    }
    if ((flags & RequestWindow.ENDED) == 0) {
      if (!isExpired || !checkMissingEnd(counter, nowNanos, isFinal, truth)) {
        return false;
      }
    } else if ((flags & RequestWindow.OK) != 0) {
      if (context.getAssumedNodes().get(window.getHost(counter))) {
        return true;
      }
      if (!context.hasGap(window.getHost(counter))) {
        if (!isExpired) {
          return false;
        }
        report(
            DeliveryParts.CONTENT,
            sentNanos,
            counter,
            "ended ok with " + describeStored(counter) + ", which never handled it");
      } else if (!isExpired && window.getSize() <= RETAINED_ENTRY_COUNT / handledLimits.length) {
        return false;
      }
    } else if (!isExpired && window.getSize() <= RETAINED_ENTRY_COUNT / handledLimits.length) {
      return false;
    }
    if ((flags & RequestWindow.HANDLED) == 0) {
      setBit(unhandledWords, counter);
    }
    return true;
  }

  /** Returns false if the message may still end. */
  private boolean checkMissingEnd(long counter, long nowNanos, boolean isFinal, GroundTruth truth) {
    ProcessLife process = context.findProcess(sender, startIndex);
    if (process == null || !process.isObserved(nowNanos)) {
      return true;
    }
    long deadlineNanos = window.getTimeNanos(counter) + Limits.REQUEST_TIMEOUT_NANOS;
    long lastNanos = Math.min(nowNanos, process.getEndNanos());
    boolean isOverdue =
        process.hasRunFor(context.getLimits().timerSlackNanos(), deadlineNanos, lastNanos)
            && truth.holdsThroughout(
                lastNanos - Limits.REQUEST_TIMEOUT_NANOS,
                lastNanos,
                situation -> !situation.network().isSlow(sender));
    if (isOverdue) {
      report(
          DeliveryParts.DEADLINE,
          deadlineNanos,
          counter,
          "did not end by its deadline or afterwards");
    }
    return isOverdue || isFinal || !process.isAlive(nowNanos);
  }

  private void applyHandled(DeliveryLog log, long counter) {
    int flags = window.getFlags(counter);
    if ((flags & RequestWindow.HANDLED) != 0) {
      report(
          DeliveryParts.DUPLICATE,
          log.getTimeNanos(),
          counter,
          "was handled twice, by " + describeStored(counter) + " and by " + describeRow(log));
      return;
    }
    if ((flags & RequestWindow.REFUSED) != 0) {
      report(
          DeliveryParts.REFUSAL,
          log.getTimeNanos(),
          counter,
          "was refused, but handled by " + describeRow(log));
    } else if ((flags & RequestWindow.OK) != 0) {
      checkReply(log, counter);
    }
    window.addFlags(counter, RequestWindow.HANDLED);
    window.setActivation(counter, log);
    checkOrder(log, counter);
  }

  private void applyEnd(DeliveryLog log, long counter) {
    int flags = window.getFlags(counter);
    RequestResult result = log.getResult();
    boolean isHandled = (flags & RequestWindow.HANDLED) != 0;
    if ((flags & RequestWindow.ENDED) != 0) {
      report(DeliveryParts.DEADLINE, log.getTimeNanos(), counter, "ended twice");
    } else if (result == RequestResult.OK) {
      if (isHandled) {
        checkReply(log, counter);
      } else {
        window.setActivation(counter, log);
      }
      window.addFlags(counter, RequestWindow.OK);
    } else if (result == RequestResult.REFUSED) {
      if (isHandled) {
        report(
            DeliveryParts.REFUSAL,
            log.getTimeNanos(),
            counter,
            "was refused, but handled by " + describeStored(counter));
      }
      window.addFlags(counter, RequestWindow.REFUSED);
    }
    window.addFlags(counter, RequestWindow.ENDED);
  }

  private void applyRetired(DeliveryLog log, long counter) {
    if (!log.isHandled()) {
      if (!context.hasGap(sender)) {
        report(
            DeliveryParts.DEADLINE,
            log.getTimeNanos(),
            counter,
            "ended twice, or over 30 s after it was sent");
      }
    } else if (clearBit(refusedWords, counter)) {
      report(
          DeliveryParts.REFUSAL,
          log.getTimeNanos(),
          counter,
          "was refused, but handled by " + describeRow(log));
    } else if (clearBit(unhandledWords, counter)) {
      checkOrder(log, counter);
    } else {
      report(
          DeliveryParts.DUPLICATE,
          log.getTimeNanos(),
          counter,
          "was handled twice, the second time by " + describeRow(log));
    }
  }

  private void checkReply(DeliveryLog log, long counter) {
    long nameId = window.getNameId(counter);
    if (window.getHost(counter) != log.getHost()
        || window.getFencingToken(counter) != log.getFencingToken()
        || window.getActivationCounter(counter) != log.getCounter()
        || (nameId != log.getNameId()
            && nameId != DeliveryLog.UNKNOWN_NAME
            && log.getNameId() != DeliveryLog.UNKNOWN_NAME)) {
      report(
          DeliveryParts.CONTENT,
          log.getTimeNanos(),
          counter,
          "has a reply that does not match its invocation: "
              + describeStored(counter)
              + " and "
              + describeRow(log));
    }
  }

  /** A host's invocations arrive in their order, so only a counter below its limit can be late. */
  private void checkOrder(DeliveryLog log, long counter) {
    int host = log.getHost();
    int distance = handledLimits[host] - (int) counter;
    if (distance <= 0) {
      handledLimits[host] = (int) counter + 1;
      return;
    }
    long limit = Math.min(counter + distance, window.getHead() + window.getSize());
    for (long later = Math.max(counter + 1, window.getHead()); later < limit; later++) {
      if (window.getFencingToken(later) == log.getFencingToken()
          && window.getHost(later) == host
          && (window.getFlags(later) & RequestWindow.HANDLED) != 0) {
        report(
            DeliveryParts.ORDER,
            log.getTimeNanos(),
            counter,
            "was handled by "
                + describeRow(log)
                + " after the later request_id="
                + formatRequestId(later));
        return;
      }
    }
  }

  private void report(String label, long timeNanos, long counter, String problem) {
    violations.add(label, timeNanos, sender, "request_id=%s %s", formatRequestId(counter), problem);
  }

  private String formatRequestId(long counter) {
    return Sequences.formatRequestId(sender, Sequences.getFirst(startIndex) + counter);
  }

  private String describeStored(long counter) {
    return describe(
        window.getHost(counter),
        window.getFencingToken(counter),
        window.getNameId(counter),
        window.getActivationCounter(counter));
  }

  private static String describeRow(DeliveryLog log) {
    return describe(log.getHost(), log.getFencingToken(), log.getNameId(), log.getCounter());
  }

  private static String describe(int host, long fencingToken, long nameId, long counter) {
    return "activation="
        + Records.formatActivation(host, fencingToken)
        + " (name="
        + WorkloadNames.format(nameId)
        + ", counter="
        + counter
        + ")";
  }

  private static void setBit(Long2LongOpenHashMap words, long index) {
    words.put(index >>> 6, words.get(index >>> 6) | 1L << index);
  }

  private static boolean clearBit(Long2LongOpenHashMap words, long index) {
    long word = words.get(index >>> 6);
    words.put(index >>> 6, word & ~(1L << index));
    return (word & 1L << index) != 0;
  }
}
