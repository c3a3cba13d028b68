package io.kinetra.sim.search;

import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewNumbers;
import io.kinetra.sim.ViewObserver;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

/** The first installation of each view, and the moves, in one single-threaded run. */
final class ViewLog implements ViewObserver {
  /** {@code node} installed the view first, so it is the one that proposed it. */
  record Decision(long timeNanos, int node, View view) {}

  /** A move whose source had the target's confirmation at {@code endNanos}. */
  record Move(long endNanos, int source, int target, long pauseNanos) {}

  private final List<Move> moves = new ArrayList<>();
  private final List<Decision> decisions = new ArrayList<>();
  private final Map<Integer, LongList> startTimesByNode = new TreeMap<>();
  private final LongSet viewIds = new LongOpenHashSet();

  @Override
  public void onView(long timeNanos, int node, View view) {
    if (view.getMemberCount() > 0 && viewIds.add(view.getId())) {
      decisions.add(new Decision(timeNanos, node, view));
    }
  }

  @Override
  public void onMove(long timeNanos, int source, int target, long pauseNanos) {
    moves.add(new Move(timeNanos, source, target, pauseNanos));
  }

  @Override
  public void onActorStart(long timeNanos, int node) {
    startTimesByNode.computeIfAbsent(node, unused -> new LongArrayList()).add(timeNanos);
  }

  /** Returns the first of the closest two actor starts on {@code node} in the next 8 s. */
  OptionalLong findStartBurst(int node, long timeNanos) {
    long[] times =
        startTimesByNode
            .getOrDefault(node, LongList.of())
            .longStream()
            .filter(
                startNanos -> startNanos >= timeNanos && startNanos < timeNanos + 8 * Draws.SECOND)
            .toArray();
    int bestIndex = 0;
    for (int index = 1; index < times.length - 1; index++) {
      boolean isCloser = times[index + 1] - times[index] < times[bestIndex + 1] - times[bestIndex];
      bestIndex = isCloser ? index : bestIndex;
    }
    return times.length == 0 ? OptionalLong.empty() : OptionalLong.of(times[bestIndex]);
  }

  List<Move> listMovesAfter(long timeNanos) {
    return moves.stream().filter(move -> move.endNanos() - move.pauseNanos() > timeNanos).toList();
  }

  /** Returns a value above every fencing token of the run, as an operator finds it in the logs. */
  long computeTokenFloor() {
    int highestNumber =
        decisions.stream().mapToInt(decision -> decision.view().getNumber()).max().orElse(0);
    return ViewNumbers.toLowestToken(highestNumber + 1);
  }

  List<Decision> listDecisionsAfter(long timeNanos) {
    return decisions.stream().filter(decision -> decision.timeNanos() > timeNanos).toList();
  }

  /** Returns the latest decision up to {@code timeNanos}, which must not precede the first view. */
  Decision findLatest(long timeNanos) {
    Decision latest = decisions.get(0);
    for (Decision decision : decisions) {
      latest = decision.timeNanos() <= timeNanos ? decision : latest;
    }
    return latest;
  }
}
