/*
 * The store epoch: a primary, a standby that can lag, detach and be promoted, and a cluster that an
 * operator can recover while its former members keep running.
 *
 * It assumes what views.pml proves: each founding agrees on one sequence of views. A node acts on a
 * copy of its view's epoch that may be old. A server's data is a prefix of the commits, so a set of
 * saves and the epoch's row stand for it. Nobody accepts a loss.
 *
 * Checked: a server that answers a load has every confirmed save, and once a recovery has begun its
 * epoch, the earlier founding begins no save on that server.
 */
#ifndef MAX_NUMBER
#define MAX_NUMBER 5
#endif
#define SAVE_COUNT 2
#define PRIMARY 0
#define STANDBY 1

/* The row of each server. An id is the number and the server on which the epoch began. */
byte rowNumber[2] = 1, rowParent[2], rowServer[2], rowFounding[2];
bool rowIsSynchronous[2];
byte saves[2];

/* The view of each founding, and the copy in its node. */
byte viewNumber[2] = 1, viewServer[2], knownNumber[2] = 1, knownServer[2];
bool isCommanded, hasRecovered, hasTakenOver[2];

bool isSynchronous, isPromoted;
byte confirmedSaves, saveCount;

/* The save whose commit waits on the primary. */
byte pendingSave, pendingNumber;

#define IS_WRITABLE(s) (s == PRIMARY || isPromoted)
#define IS_SYNCHRONOUS(s) (s == PRIMARY && isSynchronous)
#define IS_KNOWN(s, f) (rowNumber[s] == knownNumber[f] && rowServer[s] == knownServer[f])

#ifdef MUTATE_NO_VIEW_EPOCH
#define IS_CURRENT(s, f) true
#define IS_SUCCESSOR(s, f) true
#else
#define IS_CURRENT(s, f) IS_KNOWN(s, f)
#define IS_SUCCESSOR(s, f) (IS_KNOWN(s, f) || rowParent[s] >= knownNumber[f])
#endif

#ifdef MUTATE_UNRECORDED_DOWNGRADE
#define HAS_SAME_STANDBYS(s) (rowIsSynchronous[s] || !IS_SYNCHRONOUS(s))
#else
#define HAS_SAME_STANDBYS(s) (rowIsSynchronous[s] == IS_SYNCHRONOUS(s))
#endif

#ifdef MUTATE_PROMOTION_IS_PROOF
#define HAS_PROOF(s) true
#else
#define HAS_PROOF(s) (rowServer[s] == s || rowIsSynchronous[s])
#endif

#ifdef MUTATE_NO_FOUNDING_GUARD
#define IS_OWN(s, f) true
#else
#define IS_OWN(s, f) (rowFounding[s] == f)
#endif

#ifdef MUTATE_TAKE_BACK
#define MAY_TAKE_OVER(f) true
#else
#define MAY_TAKE_OVER(f) (f == 1 && isCommanded)
#endif

#ifdef MUTATE_NO_VIEW_COMPARISON
#define FOLLOWS_VIEW(s, f) true
#else
#define FOLLOWS_VIEW(s, f) (rowNumber[s] > viewNumber[f] && rowParent[s] >= viewNumber[f])
#endif

#define PASSES_GUARD(s, f) \
  (IS_WRITABLE(s) && IS_OWN(s, f) && IS_CURRENT(s, f) && rowServer[s] == s && HAS_SAME_STANDBYS(s))

/*
 * Two foundings that reach two servers share nothing by which one could stop the other, so the
 * hidden members are assumed to be cut off from the store once a standby has been promoted.
 */
#define MAY_RUN(f) (f == 0 -> !(hasRecovered && isPromoted) : hasRecovered)

inline raiseEpoch(s, f) {
  rowNumber[s] = (rowNumber[s] > knownNumber[f] -> rowNumber[s] : knownNumber[f]) + 1;
  rowParent[s] = knownNumber[f];
  rowServer[s] = s;
  rowFounding[s] = f;
  rowIsSynchronous[s] = IS_SYNCHRONOUS(s)
}

active proctype Database() {
end:
  do
  :: d_step { !isPromoted ->
       rowNumber[STANDBY] = rowNumber[PRIMARY]; rowParent[STANDBY] = rowParent[PRIMARY];
       rowFounding[STANDBY] = rowFounding[PRIMARY];
       rowIsSynchronous[STANDBY] = rowIsSynchronous[PRIMARY]; saves[STANDBY] = saves[PRIMARY]
     }
  :: d_step { !isPromoted && pendingSave == 0 -> isSynchronous = true }
  :: d_step { isSynchronous -> isSynchronous = false }
  :: d_step { !isPromoted && !hasRecovered -> isPromoted = true }
  :: d_step { /* The commit ends, also if the setting was cleared, and the guard is repeated. */
       pendingSave != 0 && (!isSynchronous || (saves[STANDBY] & pendingSave) != 0) ->
#ifdef MUTATE_NO_RECHECK
       confirmedSaves = confirmedSaves | pendingSave;
#else
       confirmedSaves = confirmedSaves |
         (rowNumber[PRIMARY] == pendingNumber && HAS_SAME_STANDBYS(PRIMARY) -> pendingSave : 0);
#endif
       pendingSave = 0; pendingNumber = 0
     }
  od
}

active proctype Operator() {
end:
  d_step { !isPromoted ->
    hasRecovered = true; isCommanded = true;
    viewNumber[1] = viewNumber[0]; viewServer[1] = viewServer[0];
    knownNumber[1] = viewNumber[0]; knownServer[1] = viewServer[0]
  }
}

/* The nodes of founding f that reach server s. */
proctype Node(byte f; byte s) {
end:
  do
  :: d_step { MAY_RUN(f) -> knownNumber[f] = viewNumber[f]; knownServer[f] = viewServer[f] }
  :: d_step { /* Raise. */
       MAY_RUN(f) && IS_WRITABLE(s) && rowNumber[s] < MAX_NUMBER && HAS_PROOF(s) &&
       (rowFounding[s] == f -> IS_CURRENT(s, f) && !PASSES_GUARD(s, f)
                            : MAY_TAKE_OVER(f) && IS_SUCCESSOR(s, f)) ->
       raiseEpoch(s, f);
       hasTakenOver[s] = hasTakenOver[s] || f == 1
     }
  :: d_step { /* Adopt. */
       MAY_RUN(f) && IS_WRITABLE(s) && IS_OWN(s, f) && HAS_PROOF(s) && FOLLOWS_VIEW(s, f) ->
       viewNumber[f] = rowNumber[s]; viewServer[f] = rowServer[s];
       isCommanded = isCommanded && f == 0
     }
  :: d_step { /* A load, by a node that has the view. Its claim is a commit too. */
       MAY_RUN(f) && PASSES_GUARD(s, f) && knownNumber[f] == viewNumber[f] &&
       !(IS_SYNCHRONOUS(s) && isPromoted) ->
       assert((saves[s] & confirmedSaves) == confirmedSaves)
     }
  :: d_step { /* A save. */
       MAY_RUN(f) && PASSES_GUARD(s, f) && saveCount < SAVE_COUNT && pendingSave == 0 ->
       assert(f == 1 || !hasTakenOver[s]);
       saves[s] = saves[s] | 1 << saveCount;
       if
       :: IS_SYNCHRONOUS(s) || rowIsSynchronous[s] ->
          pendingSave = 1 << saveCount; pendingNumber = rowNumber[s]
       :: else -> confirmedSaves = confirmedSaves | 1 << saveCount
       fi;
       saveCount++
     }
  od
}

init {
  atomic { run Node(0, PRIMARY); run Node(0, STANDBY); run Node(1, PRIMARY) }
}
