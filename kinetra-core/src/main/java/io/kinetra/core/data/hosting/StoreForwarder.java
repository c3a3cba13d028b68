package io.kinetra.core.data.hosting;

import io.kinetra.api.Codecs;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.actor.Call;
import io.kinetra.core.actor.EffectResult;
import io.kinetra.core.actor.ReplicaEffects;
import io.kinetra.core.actor.StoreEpochLink;
import io.kinetra.core.data.AcceptanceTracker;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.DataPathProber;
import io.kinetra.core.model.View;
import io.kinetra.core.wire.DataMessage;
import io.kinetra.core.wire.StoreMessages.StoreCall;
import io.kinetra.core.wire.StoreMessages.StoreResult;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.jspecify.annotations.Nullable;

/**
 * Sends this node's calls to the checkpoint store through another member, while that member's store
 * answers and its own does not. The calls carry their fencing tokens, so it does not matter who
 * runs them. No actor moves, and in an outage that all members share nothing changes.
 *
 * <p>Transitions: LOCAL to SEARCHING when calls have had no answer for a while; SEARCHING to
 * FORWARDING when a peer has answered consecutive probes; back when that peer stops answering; and
 * both to LOCAL when a call to the own store succeeds. A probe only reads, so its success only lets
 * the next call run here as a trial. Once a save has failed, only saves count as answers and serve
 * as trials, because a store may take claims and polls and yet no state.
 */
public final class StoreForwarder extends DataComponent {
  private static final long CHECK_INTERVAL_NANOS = 500_000_000;

  /** The time without an answer after which the own store, or a peer, counts as failed. */
  private static final long SILENCE_NANOS = 3 * CHECK_INTERVAL_NANOS;

  /** Above the longest delay between two attempts of a call, so the node is idle after it. */
  private static final long IDLE_NANOS = 8 * CHECK_INTERVAL_NANOS;

  /** At the end of a shared outage, one member is always first. */
  private static final int REQUIRED_ANSWER_COUNT = 3;

  /** Each call that is given up keeps its thread until it returns. */
  private static final int MAX_ABANDONED_COUNT = 16;

  private static final String PROBE_NAME = ApplicationCatalog.INSPECT_STORE.name();
  private static final String POLL_NAME = ApplicationCatalog.STORE_EFFECT_PREFIX + "take_wake_ups";
  private static final String SAVE_SUFFIX = "save";
  private static final EffectResult NO_ANSWER =
      EffectResult.ofFailure("the checkpoint store does not answer");

  /** Receives the result of each effect that {@link #startEffect} has taken, exactly once. */
  interface Listener {
    void handleResult(long effectId, EffectResult result);
  }

  /** A call that runs here while the others are forwarded, and is forwarded if it fails. */
  private record Trial(long effectId, String effectName, byte[] input) {}

  private enum Phase {
    LOCAL,
    SEARCHING,
    FORWARDING
  }

  private final ApplicationCatalog catalog;
  private final AcceptanceTracker acceptances;
  private final Listener listener;
  private final StoreCallServer server;
  private final LongSet localIds = new LongLinkedOpenHashSet(0);
  private final LongSet abandonedIds = new LongLinkedOpenHashSet(0);
  private final LongSet forwardedIds = new LongLinkedOpenHashSet(0);

  /** The saves among the calls that run here. */
  private final LongSet saveIds = new LongLinkedOpenHashSet(0);

  /** Until then, a save that has failed here outweighs other calls, unless a later one succeeds. */
  private long saveFailureEndNanos = Long.MIN_VALUE;

  private Phase phase = Phase.LOCAL;
  private boolean isCheckScheduled;

  /** The start of the first call since the own store's last answer, or {@code MAX_VALUE}. */
  private long unansweredNanos = Long.MAX_VALUE;

  /** The ids of the effects that no actor has started lie above all others. */
  private long nextId = 1L << 62;

  /** The running probe of the own store, or 0. */
  private long ownProbeId;

  /** When the first probe since the latest local call has succeeded, or {@code MAX_VALUE}. */
  private long readableNanos = Long.MAX_VALUE;

  private long localCallNanos;
  private @Nullable Trial trial;

  private int peerSlot = -1;
  private int peerGeneration;
  private long peerProbeId;
  private long peerAnswerNanos;
  private int peerAnswerCount;
  private int drawCount;

  StoreForwarder(
      DataContext context,
      ApplicationCatalog catalog,
      AcceptanceTracker acceptances,
      Listener listener) {
    super(context);
    this.catalog = catalog;
    this.acceptances = acceptances;
    this.listener =
        (effectId, result) -> {
          acceptances.handleCallResult(effectId, result.isSuccess());
          listener.handleResult(effectId, result);
        };
    server = new StoreCallServer(context, catalog, () -> nextId++);
  }

  /** Returns the input of an inspection that takes no store over. */
  static byte[] createProbe() {
    return Codecs.toBytes(Codecs.BOOLEAN, false);
  }

  /** Starts any effect, here or on the peer. */
  void startEffect(long effectId, String effectName, byte[] input) {
    if (!isStoreCall(effectName)) {
      output.startEffect(effectId, effectName, input);
      return;
    }
    acceptances.handleCallStart(effectId);
    boolean isForwarded =
        phase == Phase.FORWARDING && input.length <= StoreCallServer.MAX_PAYLOAD_LENGTH;
    boolean isSave =
        effectName.endsWith(SAVE_SUFFIX) || effectName.equals(ReplicaEffects.WRITE_ROW.name());
    if (isForwarded && !(isTrialDue() && (isSave || !isSaveFailing()))) {
      forwardedIds.add(effectId);
      sendCall(effectId, effectName, input);
    } else {
      trial = isForwarded ? new Trial(effectId, effectName, input) : trial;
      localIds.add(effectId);
      if (isSave) {
        saveIds.add(effectId);
      }
      readableNanos = Long.MAX_VALUE;
      localCallNanos = time.getNowNanos();
      unansweredNanos = Math.min(unansweredNanos, time.getNowNanos());
      scheduleCheck();
      output.startEffect(effectId, effectName, input);
    }
  }

  /** Takes the result of any effect that has run on this node. */
  public void handleResult(long effectId, EffectResult result) {
    boolean isAbandoned = abandonedIds.remove(effectId);
    boolean isProbe = effectId == ownProbeId;
    ownProbeId = isProbe ? 0 : ownProbeId;
    if (isProbe && result.isSuccess()) {
      readableNanos = Math.min(readableNanos, time.getNowNanos());
      acceptances.handleAnswer(/* isSuccess= */ true);
    }
    updatePhase(effectId, isProbe, result.isSuccess());
    Trial ended = trial != null && trial.effectId() == effectId ? trial : null;
    trial = ended == null ? trial : null;
    if (ended != null && !isAbandoned && phase == Phase.FORWARDING) {
      forwardedIds.add(effectId);
      sendCall(effectId, ended.effectName(), ended.input());
    } else if (!isAbandoned && !isProbe && !server.tryHandleResult(effectId, result)) {
      listener.handleResult(effectId, result);
    }
  }

  private void updatePhase(long effectId, boolean isProbe, boolean isSuccess) {
    long nowNanos = time.getNowNanos();
    boolean isIdle =
        isProbe
            && localIds.isEmpty()
            && abandonedIds.isEmpty()
            && readableNanos <= nowNanos - IDLE_NANOS;
    if (saveIds.remove(effectId)) {
      saveFailureEndNanos = isSuccess ? Long.MIN_VALUE : nowNanos + IDLE_NANOS;
    }
    if ((localIds.remove(effectId) || isIdle) && isSuccess && !isSaveFailing()) {
      phase = Phase.LOCAL;
      unansweredNanos = localIds.isEmpty() ? Long.MAX_VALUE : nowNanos;
    }
  }

  private boolean isSaveFailing() {
    return time.getNowNanos() < saveFailureEndNanos;
  }

  void handleMessage(int slot, DataMessage message) {
    if (message instanceof StoreCall call) {
      server.handleCall(slot, call, phase != Phase.LOCAL);
      return;
    }
    StoreResult result = (StoreResult) message;
    if (slot != peerSlot) {
      return;
    }
    boolean isCall = forwardedIds.remove(result.id());
    if (result.isSuccess() && (isCall || result.id() == peerProbeId)) {
      peerAnswerNanos = time.getNowNanos();
      peerAnswerCount++;
    }
    if (result.isSuccess() && result.id() == peerProbeId) {
      acceptances.handlePeerSummary(
          Codecs.fromBytes(ApplicationCatalog.INSPECT_STORE.outputCodec(), result.bytes()));
      acceptances.handleAnswer(/* isSuccess= */ true);
    }
    if (phase != Phase.LOCAL && StoreCallServer.isTakeover(result)) {
      acceptances.handlePeerTakeover();
    }
    peerProbeId = result.id() == peerProbeId ? 0 : peerProbeId;
    if (isCall) {
      // The peer may have run it after an acceptance, of which the caller must learn first.
      listener.handleResult(
          result.id(),
          acceptances.isAwaitingEpoch()
              ? NO_ANSWER
              : new EffectResult(result.isSuccess(), result.bytes()));
    }
  }

  void handleView() {
    if (peerSlot >= 0 && cluster.getView().getGeneration(peerSlot) != peerGeneration) {
      dropPeer();
    }
  }

  /** A store whose earlier calls still hang would delay the trial too. */
  private boolean isTrialDue() {
    return readableNanos != Long.MAX_VALUE && localIds.isEmpty() && abandonedIds.isEmpty();
  }

  private boolean isStoreCall(String effectName) {
    return effectName.startsWith(ApplicationCatalog.STORE_EFFECT_PREFIX)
        && catalog.fencedStores.hasCheckpoints()
        && !effectName.equals(PROBE_NAME)
        // These can succeed without a call to the store.
        && !effectName.startsWith(Call.RETAIN_EFFECT_NAME)
        && !effectName.equals(Call.RELEASE_EFFECT_NAME)
        && (catalog.fencedStores.hasWakeUps() || !effectName.equals(POLL_NAME));
  }

  private void scheduleCheck() {
    if (!isCheckScheduled) {
      isCheckScheduled = true;
      time.scheduleAfter(
          phase == Phase.LOCAL ? SILENCE_NANOS : CHECK_INTERVAL_NANOS, this::checkStore);
    }
  }

  private void checkStore() {
    isCheckScheduled = false;
    long nowNanos = time.getNowNanos();
    if (!mayForward()) {
      phase = Phase.LOCAL;
    } else if (phase == Phase.LOCAL && unansweredNanos <= nowNanos - SILENCE_NANOS) {
      phase = Phase.SEARCHING;
    }
    if (peerSlot >= 0
        && ((phase == Phase.LOCAL && forwardedIds.isEmpty())
            || nowNanos - peerAnswerNanos > SILENCE_NANOS)) {
      dropPeer();
    }
    if (phase != Phase.LOCAL) {
      probeOwnStore();
      probePeer();
    }
    if (phase != Phase.LOCAL || !localIds.isEmpty() || !forwardedIds.isEmpty()) {
      scheduleCheck();
    }
  }

  /** A node that refuses its database may know of lost saves, which a peer does not. */
  private boolean mayForward() {
    StoreEpochLink link = catalog.fencedStores.findEpochLink();
    return link != null && link.guard.findRefusal() == null;
  }

  /** Reads the epoch of the own store, unless such a read is under way. */
  void probeOwnStore() {
    if (ownProbeId == 0) {
      ownProbeId = nextId++;
      output.startEffect(ownProbeId, PROBE_NAME, createProbe());
    }
  }

  private void probePeer() {
    if (peerSlot < 0) {
      selectPeer();
    } else if (phase == Phase.SEARCHING
        ? peerAnswerCount >= REQUIRED_ANSWER_COUNT
        : localCallNanos <= time.getNowNanos() - SILENCE_NANOS) {
      startForwarding();
    }
    if (peerSlot >= 0 && peerProbeId == 0) {
      peerProbeId = nextId++;
      sendCall(peerProbeId, PROBE_NAME, new byte[0]);
    }
  }

  /** Takes the members in turn, with a stride that leaves a machine whose nodes share the fault. */
  private void selectPeer() {
    View view = cluster.getView();
    IntList slots =
        view.listSlots(
            slot ->
                slot != cluster.getSelfSlot()
                    && view.getProfile(slot).hasStore()
                    && !cluster.isUnresponsive(slot));
    // In a stop of the cluster, the backups stay until this node's rows are complete.
    if (!slots.intStream().allMatch(view::isDraining)) {
      slots = IntArrayList.toList(slots.intStream().filter(slot -> !view.isDraining(slot)));
    }
    if (!slots.isEmpty()) {
      long index = cluster.getSelfSlot() + drawCount++ * DataPathProber.SLOT_STRIDE;
      peerSlot = slots.getInt((int) (index % slots.size()));
      peerGeneration = view.getGeneration(peerSlot);
      peerAnswerNanos = time.getNowNanos();
    }
  }

  /** The callers repeat the calls that hang, and the store ignores those if they arrive later. */
  private void startForwarding() {
    phase = Phase.FORWARDING;
    for (long effectId : localIds.toLongArray()) {
      if (abandonedIds.size() < MAX_ABANDONED_COUNT) {
        localIds.remove(effectId);
        abandonedIds.add(effectId);
        listener.handleResult(effectId, NO_ANSWER);
      }
    }
  }

  private void dropPeer() {
    phase = phase == Phase.FORWARDING ? Phase.SEARCHING : phase;
    peerSlot = -1;
    peerProbeId = 0;
    peerAnswerCount = 0;
    long[] effectIds = forwardedIds.toLongArray();
    forwardedIds.clear();
    for (long effectId : effectIds) {
      listener.handleResult(effectId, NO_ANSWER);
    }
  }

  private void sendCall(long id, String effectName, byte[] input) {
    sender.send(peerSlot, new StoreCall(id, cluster.getView().getStoreEpoch(), effectName, input));
  }
}
