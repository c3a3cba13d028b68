/*
 * Whether the processes that survive a lost quorum have every confirmed record of one replicated name.
 * docs/internals/replication.md has the rules.
 *
 * Members install views late or never, so the failed ones may have evicted the survivors, taken the name
 * over and confirmed changes in views that no survivor knows. It assumes what replication.pml proves
 * of a pair change, and what recovery.pml proves: a recovery learns what a quorum has synced.
 *
 * With STOP, one process may stop, and its files then stand in for its memory. With RESTART, a process
 * replaces another on its machine without a sync. With MOVE, the actor first moves, which leaves discard
 * records. With FENCE, survivors fail before any row is written, also between two recoveries.
 *
 * Checked: the newest copy has the last confirmed version, unless it or its holder's proof is in doubt.
 */
#ifndef VIEW_COUNT
#define VIEW_COUNT 4
#endif
/* Nodes 0 and 1 share a machine, and so do 2 and 3 unless SEPARATE_MACHINES is defined. */
#ifndef FIRST_MEMBERS
#define FIRST_MEMBERS 7
#endif
#define NODE_COUNT 4
#define ALL_NODES 15
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) & BIT(n)) != 0)
#ifdef SEPARATE_MACHINES
#define MACHINE(n) ((n) < 2 -> 3 : BIT(n))
#else
#define MACHINE(n) ((n) < 2 -> 3 : 12)
#endif

byte last, members[VIEW_COUNT], pairs[VIEW_COUNT * NODE_COUNT], syncedView;
#define PAIR(v, h) pairs[(v) * NODE_COUNT + (h)]
#define IS_LOCAL(v, h) (HAS(members[v], h) && (PAIR(v, h) & MACHINE(h)) != 0)
#define HAS_LOCAL_PAIR(v) (IS_LOCAL(v, 0) || IS_LOCAL(v, 1) || IS_LOCAL(v, 2) || IS_LOCAL(v, 3))

/* A node has one copy or state, which the host in source has written. */
byte known[NODE_COUNT], version[NODE_COUNT], source[NODE_COUNT], doubtful, everAdmitted = FIRST_MEMBERS;
byte owner, confirmed = 1, i, selected, newest, lastKnown, survivors, lost, replaced;

/* A discard record ranks like the successor's first one, and never starts the actor. */
byte discards, mover, moveVersion, seenRemoval;

/* The hosts that the proof counts as surviving, those whose proof holds, and the view of one proof. */
byte counted, trusted, judged;

/* The files of the stopped process. Its next process deletes the view, and then acts as a member. */
byte stopped, fileNode, fileKnown, fileVersion, fileSource, fileDoubtful;
bool hasFileView, hasStopped;

inline beginView() {
  last++; members[last] = members[last - 1];
  for (i : 0 .. NODE_COUNT - 1) { PAIR(last, i) = PAIR(last - 1, i) }
  i = 0
}

inline findNewest(set) {
  newest = 0;
  for (i : 0 .. NODE_COUNT - 1) { newest = (HAS(set, i) && version[i] > newest -> version[i] : newest) }
  i = 0
}

#define IS_CURRENT(n) (HAS(members[last] & ~stopped, n) && known[n] == last)
#define ARE_CURRENT(set) ((!HAS(set, 0) || IS_CURRENT(0)) && (!HAS(set, 1) || IS_CURRENT(1)) && \
                          (!HAS(set, 2) || IS_CURRENT(2)) && (!HAS(set, 3) || IS_CURRENT(3)))

#define HAS_NO_HOLDER(h) (PAIR(known[h], h) != 0 && (PAIR(known[h], h) & members[known[h]]) == 0)
#ifdef MUTATE_CONFIRM_BEFORE_VIEW
#define IS_HOLDER(n) (HAS(PAIR(known[owner], owner), n) || (HAS_NO_HOLDER(owner) && n != owner && IS_CURRENT(n)))
#else
#define IS_HOLDER(n) HAS(PAIR(known[owner], owner), n)
#endif

inline setCopy(holder, host) {
  version[holder] = version[host]; source[holder] = host;
  doubtful = doubtful & ~BIT(holder); discards = discards & ~BIT(holder); seenRemoval = seenRemoval & ~BIT(holder)
}

inline setDiscard(holder) {
  version[holder] = moveVersion; source[holder] = mover; discards = discards | BIT(holder)
}

#define LAGS_BEHIND_MOVE(n) (HAS(PAIR(known[mover], mover) & members[known[mover]], n) && version[n] < moveVersion)

/* A holder opens a stream only in its host's view, and then catches up, unless the pair names a removed one. */
inline changePair(h, next) {
  beginView(); PAIR(last, h) = next; known[h] = last;
#ifndef MUTATE_NO_LEVEL_SYNC
  syncedView = (HAS_LOCAL_PAIR(last) && !HAS_LOCAL_PAIR(last - 1) -> last : syncedView);
#endif
  for (i : 0 .. NODE_COUNT - 1) {
    if
    :: h == owner && HAS(next, i) && (next & ~members[last]) == 0 -> setCopy(i, h)
    :: h != owner && h == mover && HAS(next, i) && (next & ~members[last]) == 0 && version[i] < moveVersion -> setDiscard(i)
    :: else
    fi
  }
  i = 0
}

/* A copy that no whole pair names is doubtful after any removal. */
inline installView(n) {
  known[n]++;
#if defined(MOVE) && !defined(MUTATE_IGNORE_MISSED_PAIR_CHANGE)
  seenRemoval = seenRemoval | (n != source[n] && (members[known[n] - 1] & ~members[known[n]]) != 0 -> BIT(n) : 0);
#endif
  if
  :: (members[known[n] - 1] & ~members[known[n]]) != 0 && n != source[n] &&
     (!HAS(PAIR(known[n], source[n]), n) ||
      (!HAS(members[known[n]], source[n]) && (PAIR(known[n], source[n]) & ~members[known[n]]) != 0)) ->
#ifndef MUTATE_TRUST_FORMER_HOLDER
    doubtful = doubtful | BIT(n)
#else
    doubtful = doubtful | (BIT(n) & PAIR(known[n], source[n]))
#endif
  :: else
  fi
}

#define IS_BROKEN(h) (HAS(lost, h) && (PAIR(judged, h) & ~members[judged]) != 0)
#define IS_ONE_PROCESS ((lost & (lost - 1)) == 0)
#define IS_ONE_MACHINE ((lost & ~MACHINE(0)) == 0 || (lost & ~MACHINE(2)) == 0 || (lost & ~MACHINE(3)) == 0)
#define HAS_REMOVAL(v) ((members[(v) - 1] & ~members[v]) != 0)

/* Each survivor follows the seal's steps up to a removal, and judges by that view. */
inline judgeSurvivors() {
  trusted = 0;
  for (i : 0 .. NODE_COUNT - 1) {
    judged = known[i];
    do
#ifdef MUTATE_IGNORE_MISSED_REMOVAL
    :: judged < lastKnown -> judged++
#else
    :: judged < lastKnown && !HAS_REMOVAL(judged + 1) -> judged++
#endif
    :: else -> break
    od;
    lost = members[judged] & ~counted;
#ifdef MUTATE_IGNORE_GENERATION
    lost = lost & ~(replaced & (((counted & 5) << 1) | ((counted & 10) >> 1)));
#endif
#ifdef MUTATE_IGNORE_MISSED_ADMISSION
    lost = lost & members[known[i]];
#endif
    trusted = trusted | (HAS(survivors & members[judged], i) && syncedView <= judged
#ifndef MUTATE_IGNORE_SPREAD
      && (IS_ONE_PROCESS || (IS_ONE_MACHINE && !HAS_LOCAL_PAIR(judged)))
#endif
#ifndef MUTATE_IGNORE_BROKEN_PAIR
      && !(IS_BROKEN(0) || IS_BROKEN(1) || IS_BROKEN(2) || IS_BROKEN(3))
#endif
      /* A former holder may have missed a discard record, and the successor's copies may be lost. */
      && !(HAS(seenRemoval, i) && i != source[i] && !HAS(PAIR(judged, source[i]), i))
      /* An heir of a removed host needs the other heir too. */
      && (HAS(members[known[i]], source[i]) || (PAIR(judged, source[i]) & lost) == 0) -> BIT(i) : 0)
  }
  i = 0; judged = 0; lost = 0
}

/* The highest reservation starts, and a proven one precedes an equal one without a proof. */
inline checkStart() {
  judgeSurvivors();
  findNewest(trusted & ~doubtful & ~discards); selected = newest;
#if defined(MUTATE_IGNORE_DISCARD)
  findNewest(survivors & ~discards);
#elif defined(MUTATE_DISCARD_NEEDS_PROOF)
  findNewest(survivors & (~discards | trusted));
#else
  findNewest(survivors);
#endif
  assert(selected == 0 || selected < newest || selected >= confirmed)
}

/* One survivor fails before the first start. The others' files keep their proofs through a stop. */
inline failSurvivor(n) {
#ifdef MUTATE_DROP_UNPROVEN_COPY
  /* A holder without a proof has dropped its copy, since the host's state was proven. */
  for (i : 0 .. NODE_COUNT - 1) { version[i] = (HAS(survivors, owner) && i != owner && !HAS(trusted, i) -> 0 : version[i]) }
#endif
#ifdef MUTATE_FORGET_EARLIER_FAILURES
  counted = ALL_NODES;
#endif
  survivors = survivors & ~BIT(n);
#ifndef MUTATE_IGNORE_FENCE_CRASH
  counted = counted & ~BIT(n);
#endif
  checkStart()
}

inline recover() {
  select (survivors : 1 .. ALL_NODES); skip;
  d_step {
    if
    :: hasFileView ->
      known[fileNode] = fileKnown; version[fileNode] = fileVersion; source[fileNode] = fileSource;
      doubtful = (doubtful & ~BIT(fileNode)) | fileDoubtful
    :: else
    fi;
    survivors = survivors & everAdmitted & ~replaced; counted = survivors;
    for (i : 0 .. NODE_COUNT - 1) {
      lastKnown = (HAS(survivors, i) && known[i] > lastKnown -> known[i] : lastKnown)
    }
    checkStart();
    /* The loss of one machine leaves no doubt, and neither does a missed admission. */
    assert(last > 0 || survivors != (FIRST_MEMBERS & ~3) || trusted != 0);
    assert(survivors != everAdmitted || members[last] != everAdmitted || lastKnown < last || trusted == survivors)
  }
#ifdef FENCE
  select (n : 0 .. NODE_COUNT - 1); skip;
  d_step { failSurvivor(n) }
#endif
}

active proctype cluster() {
  byte n;
  d_step {
    members[0] = FIRST_MEMBERS;
    for (i : 0 .. NODE_COUNT - 1) {
      PAIR(0, i) = (HAS(FIRST_MEMBERS, i) -> FIRST_MEMBERS & ~MACHINE(i) : 0)
    }
    i = 0
  }
  atomic {
    select (owner : 0 .. 2);
    for (i : 0 .. NODE_COUNT - 1) { version[i] = (i == owner || HAS(PAIR(0, owner), i) -> 1 : 0); source[i] = owner }
    i = 0;
#ifdef MOVE
    /* The successor confirms a change once it has a copy, and a holder of the source has the discard. */
    select (n : 0 .. NODE_COUNT - 1); select (selected : 0 .. NODE_COUNT - 1); select (newest : 0 .. NODE_COUNT - 1);
    owner == 0 && n != owner && HAS(PAIR(0, n), selected) && HAS(PAIR(0, owner), newest);
    mover = owner; moveVersion = 2; confirmed = 2; setDiscard(newest);
#ifdef MUTATE_SOURCE_DROPS_DISCARD
    version[mover] = 0;
#else
    setDiscard(mover);
#endif
    owner = n; version[n] = moveVersion; setCopy(n, n); setCopy(selected, n);
    n = 0; selected = 0; newest = 0
#endif
  }
  do
  :: atomic {
      select (n : 0 .. NODE_COUNT - 1);
      if
      :: last < VIEW_COUNT - 1 && HAS(members[last], n) && members[last] != BIT(n) ->
        beginView(); members[last] = members[last] & ~BIT(n)
      :: last < VIEW_COUNT - 1 && !HAS(everAdmitted, n) ->
        beginView(); members[last] = members[last] | BIT(n); everAdmitted = everAdmitted | BIT(n);
#ifndef MUTATE_NO_ADMISSION_SYNC
        syncedView = last;
#endif
        known[n] = last
#ifdef RESTART
      :: last < VIEW_COUNT - 1 && !HAS(everAdmitted, n) && (members[last] & MACHINE(n)) != 0 ->
        beginView(); replaced = replaced | (MACHINE(n) & ~BIT(n)); everAdmitted = everAdmitted | BIT(n);
        members[last] = (members[last] & ~MACHINE(n)) | BIT(n); known[n] = last
#endif
      :: last < VIEW_COUNT - 1 && IS_CURRENT(n) ->
        select (selected : 1 .. ALL_NODES);
        if
        :: !HAS(selected, n) && (selected & ~members[last]) == 0 && selected != PAIR(last, n) &&
           ARE_CURRENT(selected & ~PAIR(last, n)) -> changePair(n, selected)
        :: !HAS(selected, n) && HAS_NO_HOLDER(n) && (selected & (selected - 1)) == 0 && ARE_CURRENT(selected) ->
           selected = selected | (PAIR(last, n) & ~(PAIR(last, n) - 1)); changePair(n, selected)
        :: else
        fi;
        selected = 0
      :: known[n] < last && HAS(everAdmitted & ~stopped, n) && HAS(members[known[n] + 1], n) -> installView(n)
      :: /* One holder confirms a write, unless it has frozen the host's copies. */
        confirmed < 3 && IS_HOLDER(n) && !HAS(stopped, n) && HAS(members[known[n]] & ~stopped, owner) ->
        version[owner]++; setCopy(n, owner); confirmed = version[n]
#ifdef MOVE
      :: LAGS_BEHIND_MOVE(n) -> setDiscard(n)
      :: /* The source and its holders drop the name once all of them have the discard. */
        HAS(discards, n) && !(LAGS_BEHIND_MOVE(0) || LAGS_BEHIND_MOVE(1) || LAGS_BEHIND_MOVE(2) || LAGS_BEHIND_MOVE(3)) ->
        version[n] = 0; discards = discards & ~BIT(n)
#endif
      :: /* An heir takes over without the store. */
        !HAS(members[last], owner) && HAS(PAIR(last, owner), n) && ARE_CURRENT(PAIR(last, owner)) ->
        findNewest(PAIR(last, owner));
        for (i : 0 .. NODE_COUNT - 1) {
          version[i] = (HAS(PAIR(last, owner), i) -> newest : version[i]);
          source[i] = (HAS(PAIR(last, owner), i) -> owner : source[i])
        }
        discards = discards & ~PAIR(last, owner); owner = n; source[n] = n; newest = 0; i = 0
#ifdef STOP
      :: !hasStopped && HAS(members[known[n]] & everAdmitted, n) ->
        hasStopped = true; hasFileView = true; stopped = BIT(n); fileNode = n; fileKnown = known[n];
        fileVersion = version[n]; fileSource = source[n]; fileDoubtful = doubtful & BIT(n)
      :: HAS(stopped, n) -> stopped = 0;
#ifndef MUTATE_KEEP_FINAL_VIEW
        hasFileView = false; fileNode = 0; fileKnown = 0; fileVersion = 0; fileSource = 0; fileDoubtful = 0
#endif
#endif
      :: true
      fi;
      n = 0
    }
  :: atomic { recover(); break }
  od
}
