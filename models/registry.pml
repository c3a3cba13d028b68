/*
 * Rebuild, reclaim and moves of one name, over any sequence of views. TAKEN_NAMES adds the former
 * primary's report that the name was free, and MAX_MOVE_COUNT lets hosts offer the actor to others.
 *
 * It assumes what views.pml proves: views are agreed, and no lease of a view below `fencedView`
 * remains. Every other node is taken to be leased, which is the worst case. Each view evicts, admits
 * or restarts one node, or only moves the shard, and may give the shard to any member. Nodes install
 * views at their own pace. Links are FIFO, and end with either generation. A node reports a view at
 * any time, with the primaries that have yet to acknowledge its PUBLISH, or the TRANSFER that it has
 * repeated for that view; no other message counts.
 *
 * Checked: two activations never run at once; fencing tokens rise; and an activation resumes, or its
 * state starts a successor, only if no other has started since.
 */
#ifndef NODE_COUNT
#define NODE_COUNT 3
#endif
#ifndef LAST_VIEW
#define LAST_VIEW 3
#endif
#ifndef MAX_CLAIM_COUNT
#define MAX_CLAIM_COUNT 2
#endif
#ifndef MAX_MOVE_COUNT
#define MAX_MOVE_COUNT 0
#endif
#define LINK_CAPACITY 6 /* an assertion shows that it never limits a run */
#define AT(view, node) ((view) * NODE_COUNT + (node))
#define LINK(from, to) ((from) * NODE_COUNT + (to))

/* A predecessor's host and generation, and the view of an offer that was never answered, in one byte. */
#define ORIGIN(host, hostGeneration, offerView) ((host) + 4 * (hostGeneration) + 32 * (offerView))
#define ORIGIN_HOST(origin) ((origin) % 4)
#define ORIGIN_GENERATION(origin) ((origin) / 4 % 8)
#define ORIGIN_VIEW(origin) ((origin) / 32)

/* A completed view, and a bit for each pending primary, in one byte. */
#define IS_IN_FLIGHT(to, type) ((to) < NODE_COUNT && links[LINK(node, (to) % NODE_COUNT)]??[type, _, _, _])
#ifdef MUTATE_IGNORE_TRANSFER
#define IS_PENDING(to) IS_IN_FLIGHT(to, PUBLISH)
#else
#define IS_PENDING(to) (IS_IN_FLIGHT(to, PUBLISH) || IS_IN_FLIGHT(to, REPEATED_TRANSFER))
#endif
#define REPORT (SELF.view + 8 * (IS_PENDING(0) + 2 * IS_PENDING(1) + 4 * IS_PENDING(2)))
#ifdef MUTATE_IGNORE_PENDING
#define COVERS_SELF(report) ((report) % 8 >= SELF.acquiredView)
#else
#define COVERS_SELF(report) ((report) % 8 >= SELF.acquiredView && ((report) & (8 << node)) == 0)
#endif

mtype = {
  NONE, CLAIMING, ACTIVE, OFFERED,
  PUBLISH, CLAIM, RELEASE, GRANT, DENY, HAND_OFF, WAS_FREE, MIGRATE, MIGRATED, TRANSFER, REPEATED_TRANSFER
};

/* The agreed views. A generation of 0 is a vacant slot. */
byte latestView = 1;
byte generation[(LAST_VIEW + 1) * NODE_COUNT];
byte primary[LAST_VIEW + 1];
byte lastEviction[LAST_VIEW + 1];
byte fencedView;
byte reports[(LAST_VIEW + 1) * NODE_COUNT];

typedef Node {
  byte view; /* 0 while it is not a member */
  byte ownGeneration;
  byte report;

  /* The host's record of the name. */
  mtype state = NONE;
  byte token;
  byte claimView;
  byte evictionView;
  byte predecessorToken; /* 0 unless the claim is a transfer */
  byte origin; /* of a transfer; for OFFERED, the target and the view of the offer */

  /* The primary's directory. */
  byte acquiredView; /* 0 unless it is the primary */
  bool isSettled;
  byte readyFence;
  byte entryHost;
  byte entryGeneration; /* 0 if there is no entry */
  byte entryToken;
  byte entryFence;
  bool wasFree;
  bool hasEarlyTransfer;
  byte historyStartView;
  byte lastOwnerView
};
Node nodes[NODE_COUNT];

/* Claims that wait at a primary, by link. */
byte waitingView[NODE_COUNT * NODE_COUNT];
byte waitingToken[NODE_COUNT * NODE_COUNT];
byte waitingEviction[NODE_COUNT * NODE_COUNT];

/* Fields: type, sender's view, token or first history view, one more view. */
chan links[NODE_COUNT * NODE_COUNT] = [LINK_CAPACITY] of { mtype, byte, byte, byte };

byte claimCount;
byte moveCount;
byte issuedCount;
byte startedToken;

hidden byte i, next, messageType, stamp, number, extra, flag;

#define SELF nodes[node]
#define IS_LEASED(n) (nodes[n].view != 0 && nodes[n].view >= fencedView)
/* Whether `viewer` has the present process of `peer` in its view. */
#define KNOWS(viewer, peer) (nodes[viewer].view != 0 && nodes[peer].view != 0 \
  && generation[AT(nodes[viewer].view, peer)] == nodes[peer].ownGeneration)
/* Whether the generation of `peer` in the view of `viewer` is running or has yet to start. */
#define CAN_REACH(viewer, peer) (generation[AT(nodes[viewer].view, peer)] >= nextGeneration[peer])
byte nextGeneration[NODE_COUNT]; /* the lowest generation that has not ended */
byte linkTarget[NODE_COUNT * NODE_COUNT]; /* the generation to which a link's messages go */
byte linkSource[NODE_COUNT * NODE_COUNT];

inline clearLink(from, to) {
  do
  :: nempty(links[LINK(from, to)]) -> links[LINK(from, to)]?_, _, _, _
  :: empty(links[LINK(from, to)]) -> break
  od
}

inline send(to, type, first, second) {
  if
  :: CAN_REACH(node, to) ->
     if
     :: linkTarget[LINK(node, to)] != generation[AT(SELF.view, to)] ||
          linkSource[LINK(node, to)] != SELF.ownGeneration ->
        clearLink(node, to);
        linkTarget[LINK(node, to)] = generation[AT(SELF.view, to)];
        linkSource[LINK(node, to)] = SELF.ownGeneration
     :: else
     fi;
     assert(len(links[LINK(node, to)]) < LINK_CAPACITY);
     links[LINK(node, to)]!type, SELF.view, first, second
  :: else
  fi
}

inline clearEntry() {
  SELF.entryHost = 0; SELF.entryGeneration = 0; SELF.entryToken = 0; SELF.entryFence = 0
}

inline setEntry(host, newToken) {
  SELF.entryHost = host; SELF.entryGeneration = generation[AT(SELF.view, host)];
  SELF.entryToken = newToken; SELF.entryFence = 0
}

inline clearClaim(link) {
  waitingView[link] = 0; waitingToken[link] = 0; waitingEviction[link] = 0
}

inline clearDirectory() {
  clearEntry();
  SELF.acquiredView = 0; SELF.isSettled = false; SELF.readyFence = 0;
  SELF.historyStartView = 0; SELF.lastOwnerView = 0;
  SELF.wasFree = false; SELF.hasEarlyTransfer = false;
  for (i : 0 .. NODE_COUNT - 1) { clearClaim(LINK(i, node)) }
}

inline clearRecord() {
  SELF.state = NONE; SELF.token = 0; SELF.claimView = 0; SELF.evictionView = 0;
  SELF.predecessorToken = 0; SELF.origin = 0
}

inline sendClaim(transferType) {
  SELF.claimView = SELF.view;
  if
  :: SELF.predecessorToken == 0 -> send(primary[SELF.view], CLAIM, SELF.token, SELF.evictionView)
  :: else -> send(primary[SELF.view], transferType, SELF.predecessorToken, SELF.origin)
  fi
}

inline claimAsSuccessor(previousToken, previousOrigin) {
  number = previousToken; extra = previousOrigin;
  clearRecord();
  SELF.state = CLAIMING; SELF.predecessorToken = number; SELF.origin = extra;
  sendClaim(TRANSFER)
}

/* Tells the source of a move its outcome; a source that was its own target frees its old entry. */
inline answerSource(hasStarted) {
  next = ORIGIN_HOST(SELF.origin);
  if
  :: SELF.predecessorToken != 0 && next == node && !hasStarted ->
     send(primary[SELF.view], RELEASE, SELF.predecessorToken, 0)
  :: SELF.predecessorToken != 0 && next != node &&
       generation[AT(SELF.view, next)] == ORIGIN_GENERATION(SELF.origin) ->
     send(next, MIGRATED, hasStarted, 0)
  :: else
  fi
}

#ifdef MUTATE_NO_FENCE_FOR_REBUILD
#define IS_READY (SELF.isSettled)
#else
#define IS_READY (SELF.isSettled && fencedView >= SELF.readyFence)
#endif

inline checkExclusive() {
  flag = 0;
  for (i : 0 .. NODE_COUNT - 1) { flag = flag + (nodes[i].state == ACTIVE && IS_LEASED(i)) }
  assert(flag <= 1)
}

inline endGeneration() {
  nextGeneration[node] = SELF.ownGeneration + 1;
  clearDirectory();
  SELF.view = 0; SELF.ownGeneration = 0; SELF.report = 0; SELF.claimView = 0
}

inline enterView(entered, hasNewPrimary) {
  SELF.view = entered;
  reports[AT(entered, node)] = SELF.report;
  if
  :: SELF.acquiredView != 0 && primary[entered] != node ->
     send(primary[entered], HAND_OFF, SELF.historyStartView, SELF.lastOwnerView);
#ifdef TAKEN_NAMES
     if
#ifdef MUTATE_FREE_BEFORE_READY
     :: SELF.entryGeneration == 0 ->
#else
     :: SELF.entryGeneration == 0 && (IS_READY || SELF.wasFree) ->
#endif
        send(primary[entered], WAS_FREE, 0, 0)
     :: else
     fi;
#endif
     clearDirectory()
  :: SELF.acquiredView == 0 && primary[entered] == node ->
     SELF.acquiredView = entered; SELF.historyStartView = entered
  :: else
  fi;
  if
  :: SELF.entryGeneration != 0 && SELF.entryFence == 0 &&
       generation[AT(entered, SELF.entryHost)] != SELF.entryGeneration ->
     SELF.entryFence = entered
  :: else
  fi;
  for (i : 0 .. NODE_COUNT - 1) {
    if
    :: generation[AT(entered, i)] != generation[AT(entered - 1, i)] -> clearClaim(LINK(i, node))
    :: else
    fi
  }
  if
  :: hasNewPrimary && (SELF.state == ACTIVE || SELF.state == OFFERED) ->
     send(primary[entered], PUBLISH, SELF.token, 0)
#ifndef MUTATE_GRANT_FROM_FORMER_PRIMARY
  :: hasNewPrimary && SELF.state == CLAIMING -> sendClaim(REPEATED_TRANSFER)
#endif
  :: else
  fi;
  checkExclusive()
}

active proctype Consensus() {
  byte node, owner;
  for (node : 0 .. NODE_COUNT - 1) {
    d_step {
      generation[AT(1, node)] = 1; nextGeneration[node] = 1;
      SELF.view = 1; SELF.ownGeneration = 1; SELF.report = 1; reports[AT(1, node)] = 1
    }
  }
  atomic {
    nodes[0].acquiredView = 1; nodes[0].historyStartView = 1; nodes[0].isSettled = true;
    for (node : 0 .. NODE_COUNT - 1) {
      run Host(node);
      for (owner : 0 .. NODE_COUNT - 1) { run Link(owner, node) }
    }
  }
end:
  do
  :: atomic {
       latestView < LAST_VIEW ->
       latestView++;
       for (node : 0 .. NODE_COUNT - 1) {
         generation[AT(latestView, node)] = generation[AT(latestView - 1, node)]
       }
       select(node : 0 .. NODE_COUNT - 1);
       select(owner : 0 .. NODE_COUNT - 1);
       lastEviction[latestView] = lastEviction[latestView - 1];
       if
       :: generation[AT(latestView, node)] != 0 && node != owner ->
          generation[AT(latestView, node)] = 0; lastEviction[latestView] = latestView
       :: generation[AT(latestView, node)] != 0 ->
          generation[AT(latestView, node)] = latestView; lastEviction[latestView] = latestView
       :: generation[AT(latestView, node)] == 0 -> generation[AT(latestView, node)] = latestView
       :: true
       fi;
       do
       :: generation[AT(latestView, owner)] == 0 && generation[AT(latestView, 0)] +
            generation[AT(latestView, 1)] + generation[AT(latestView, NODE_COUNT - 1)] != 0 ->
          owner = (owner + 1) % NODE_COUNT
       :: else -> break
       od;
       primary[latestView] = owner;
       node = 0; owner = 0
     }
  :: d_step {
       fencedView < lastEviction[latestView] ->
       fencedView++;
       do
       :: lastEviction[fencedView] != fencedView -> fencedView++
       :: else -> break
       od
     }
  od
}

#define TARGET(distance) ((node + (distance)) % NODE_COUNT)
#define CAN_OFFER(distance) (IS_LEASED(node) && SELF.state == ACTIVE && moveCount < MAX_MOVE_COUNT \
  && TARGET(distance) != node && generation[AT(SELF.view, TARGET(distance))] != 0)

inline offer(distance) {
  moveCount++;
  SELF.state = OFFERED;
  SELF.origin = ORIGIN(TARGET(distance), generation[AT(SELF.view, TARGET(distance))], SELF.view);
  send(TARGET(distance), MIGRATE, SELF.token, 0)
}

proctype Host(byte node) {
end:
  do
  :: d_step { /* Install the next view, or learn of the eviction and suspend. */
       SELF.view != 0 && SELF.view < latestView ->
       next = SELF.view + 1;
       if
       :: generation[AT(next, node)] == SELF.ownGeneration ->
          extra = primary[next] != primary[next - 1] ||
            generation[AT(next, primary[next])] != generation[AT(next - 1, primary[next])];
          enterView(next, extra)
       :: else ->
          endGeneration();
          if
          :: SELF.state == ACTIVE -> SELF.state = CLAIMING; SELF.evictionView = next
          :: SELF.state == OFFERED || SELF.predecessorToken != 0 -> clearRecord()
          :: else
          fi
       fi
     }
  :: d_step { /* Join in the view that admitted the next generation. */
       SELF.view == 0 && generation[AT(latestView, node)] >= nextGeneration[node] ->
       next = generation[AT(latestView, node)];
       SELF.ownGeneration = next; nextGeneration[node] = next;
       enterView(next, true)
     }
  :: d_step { /* The process crashed while it was not a member, and lost its actor. */
       SELF.view == 0 && SELF.state != NONE -> clearRecord()
     }
  :: d_step {
       IS_LEASED(node) && SELF.state == NONE && claimCount < MAX_CLAIM_COUNT ->
       claimCount++; SELF.state = CLAIMING; sendClaim(TRANSFER)
     }
  :: d_step {
       IS_LEASED(node) && SELF.state == ACTIVE ->
       send(primary[SELF.view], RELEASE, SELF.token, 0); clearRecord()
     }
  #if MAX_MOVE_COUNT > 0
  :: d_step { CAN_OFFER(1) -> offer(1) }
  :: d_step { CAN_OFFER(2) -> offer(2) }
  :: d_step { /* The target was evicted before it answered, and its lease has expired. */
       IS_LEASED(node) && SELF.state == OFFERED && fencedView >= lastEviction[SELF.view] &&
         generation[AT(SELF.view, ORIGIN_HOST(SELF.origin))] != ORIGIN_GENERATION(SELF.origin) ->
#ifdef MUTATE_RESTART_WITHOUT_PROOF
       claimAsSuccessor(SELF.token, ORIGIN(node, SELF.ownGeneration, 0))
#else
       claimAsSuccessor(SELF.token, ORIGIN(node, SELF.ownGeneration, ORIGIN_VIEW(SELF.origin)))
#endif
     }
#endif
  :: d_step {
       IS_LEASED(node) && SELF.report != REPORT ->
       SELF.report = REPORT; reports[AT(SELF.view, node)] = SELF.report
     }
  :: d_step { /* Learn that the acquisition has settled. */
       SELF.acquiredView != 0 && !SELF.isSettled ->
       for (next : SELF.acquiredView .. SELF.view) {
         flag = true;
#ifndef MUTATE_NO_SETTLING
         for (i : 0 .. NODE_COUNT - 1) {
#ifdef MUTATE_SETTLE_ACROSS_VIEWS
           flag = flag && (generation[AT(next, i)] == 0 || COVERS_SELF(nodes[i].report))
#else
           /* A member's report lasts for its generation. */
           extra = generation[AT(next, i)] == 0;
           for (number : SELF.acquiredView .. next) {
             extra = extra ||
               (generation[AT(number, i)] == generation[AT(next, i)] && COVERS_SELF(reports[AT(number, i)]))
           }
           flag = flag && extra
#endif
         }
#endif
         SELF.isSettled = SELF.isSettled || flag
       }
       SELF.readyFence = (SELF.isSettled -> lastEviction[SELF.view] : 0)
     }
  :: d_step {
#ifdef MUTATE_NO_FENCE_FOR_ENTRY
       SELF.entryFence != 0 ->
#else
       SELF.entryFence != 0 && fencedView >= SELF.entryFence ->
#endif
       clearEntry()
     }
  :: d_step { /* The reclaim window passes, or the history overflows. */
       SELF.lastOwnerView != 0 -> SELF.lastOwnerView = 0; SELF.historyStartView = SELF.view + 1
     }
  od
}

#define INBOX LINK(peer, node)
#define IS_OWNER_SINCE(since) (SELF.acquiredView != 0 && SELF.acquiredView <= (since))
#define HAS_LIVE_ENTRY (SELF.entryGeneration != 0 && SELF.entryFence == 0)
#if defined(MUTATE_NO_HISTORY)
#define HAS_PROOF(since) true
#elif defined(MUTATE_INCOMPLETE_HISTORY)
#define HAS_PROOF(since) (SELF.lastOwnerView < (since))
#else
#define HAS_PROOF(since) (SELF.lastOwnerView < (since) && SELF.historyStartView <= (since))
#endif
#ifdef MUTATE_GRANT_FROM_FORMER_PRIMARY
#define IS_ANSWER (SELF.state == CLAIMING)
#else
#define IS_ANSWER (SELF.state == CLAIMING && SELF.claimView == extra && peer == primary[SELF.view])
#endif

inline grant(claimedInView) {
  issuedCount++;
  number = SELF.view * 16 + issuedCount; SELF.lastOwnerView = SELF.view;
  setEntry(peer, number);
  send(peer, GRANT, number, claimedInView)
}

#define IS_PREDECESSORS_ENTRY (SELF.entryGeneration != 0 && SELF.entryToken == number)
#ifdef MUTATE_TRANSFER_FROM_EVICTED
#define IS_SOURCE_PRESENT true
#else
#define IS_SOURCE_PRESENT (generation[AT(SELF.view, ORIGIN_HOST(extra))] == ORIGIN_GENERATION(extra))
#endif


inline decideTransfer() {
  if
  :: ORIGIN_VIEW(extra) != 0 && IS_PREDECESSORS_ENTRY && IS_OWNER_SINCE(ORIGIN_VIEW(extra)) &&
       !SELF.hasEarlyTransfer ->
     grant(stamp)
  :: ORIGIN_VIEW(extra) == 0 && IS_PREDECESSORS_ENTRY -> grant(stamp)
  :: ORIGIN_VIEW(extra) == 0 && SELF.entryToken < number && IS_SOURCE_PRESENT ->
     SELF.hasEarlyTransfer = true; grant(stamp)
  :: else -> send(peer, DENY, 0, stamp)
  fi
}

inline handleMessage() {
  if
  :: messageType == PUBLISH && IS_OWNER_SINCE(stamp) && number > SELF.entryToken -> setEntry(peer, number)
  :: messageType == RELEASE && IS_OWNER_SINCE(stamp) && HAS_LIVE_ENTRY && SELF.entryToken == number ->
     clearEntry(); SELF.lastOwnerView = SELF.view
  :: messageType == CLAIM && IS_OWNER_SINCE(stamp) ->
     waitingView[INBOX] = stamp; waitingToken[INBOX] = number; waitingEviction[INBOX] = extra
  :: messageType == HAND_OFF && SELF.acquiredView != 0 && stamp >= SELF.historyStartView ->
     SELF.lastOwnerView = (extra > SELF.lastOwnerView -> extra : SELF.lastOwnerView);
     SELF.historyStartView = (number < SELF.historyStartView -> number : SELF.historyStartView)
  :: messageType == WAS_FREE && SELF.acquiredView == stamp -> SELF.wasFree = true
  :: (messageType == TRANSFER || messageType == REPEATED_TRANSFER) && IS_OWNER_SINCE(stamp) ->
     decideTransfer()
  :: messageType == MIGRATE && SELF.state == NONE ->
     claimAsSuccessor(number, ORIGIN(peer, generation[AT(SELF.view, peer)], 0))
  :: messageType == MIGRATE && SELF.state != NONE -> send(peer, MIGRATED, false, 0)
  :: messageType == MIGRATED && SELF.state == OFFERED && number ->
     send(primary[SELF.view], RELEASE, SELF.token, 0); clearRecord()
  :: messageType == MIGRATED && SELF.state == OFFERED && !number ->
     claimAsSuccessor(SELF.token, ORIGIN(node, SELF.ownGeneration, 0))
  :: messageType == GRANT && IS_ANSWER ->
     assert(SELF.predecessorToken == 0 || SELF.predecessorToken == startedToken);
     answerSource(true);
     assert((SELF.token == 0 -> number > startedToken : number == startedToken));
     startedToken = number;
     clearRecord(); SELF.state = ACTIVE; SELF.token = number;
     checkExclusive()
  :: messageType == DENY && IS_ANSWER -> answerSource(false); clearRecord()
  :: else
  fi
}

proctype Link(byte peer; byte node) {
end:
  do
  :: d_step {
       nempty(links[INBOX]) && IS_LEASED(node) && linkTarget[INBOX] <= SELF.ownGeneration &&
         linkSource[INBOX] <= SELF.view ->
       links[INBOX]?<messageType, stamp, number, extra>;
       if
       :: linkTarget[INBOX] != SELF.ownGeneration || linkSource[INBOX] != generation[AT(SELF.view, peer)] ->
          /* An unacknowledged message blocks a live sender's completion until it drops the link. */
          if
          :: linkTarget[INBOX] == SELF.ownGeneration && KNOWS(peer, node) && linkSource[INBOX] == nodes[peer].ownGeneration
          :: else -> clearLink(peer, node)
          fi
       :: else ->
          if
          :: stamp <= SELF.view -> links[INBOX]?_, _, _, _; handleMessage()
          :: else
          fi
       fi
     }
  :: d_step { /* Decide a waiting claim. */
       waitingView[INBOX] != 0 && (HAS_LIVE_ENTRY ||
         (SELF.entryGeneration == 0 && (IS_READY || (SELF.wasFree && waitingToken[INBOX] == 0)))) ->
       number = waitingToken[INBOX];
       if
       :: HAS_LIVE_ENTRY || (number != 0 && !HAS_PROOF(waitingEviction[INBOX])) ->
          send(peer, DENY, 0, waitingView[INBOX])
       :: !HAS_LIVE_ENTRY && number == 0 -> grant(waitingView[INBOX])
       :: else -> setEntry(peer, number); send(peer, GRANT, number, waitingView[INBOX])
       fi;
       clearClaim(INBOX)
     }
  od
}
