/*
 * Replication of one name: a host, the pair of backups that the view records for it, takeover by
 * heirs, pair changes, moves and the fallback to the store. journal/replication.md has the rules.
 *
 * It assumes what views.pml and registry.pml prove: one sequence of views, one activation among the
 * members, rising tokens, and at most one successor of a moved state. It assumes no lease: a removed
 * host may write, send copies and confirm forever. A node is one generation. A failure is its removal,
 * since a crashed node cannot be told from one that takes no step until then.
 *
 * Checked: heirs that trust their copies have the newest confirmed record, and a proven start has every
 * confirmed write, also those confirmed after it. Once no step of the protocol is enabled, a member serves
 * the name with a confirmed state, unless two failures overlapped. Only then may the result be STATE_LOST.
 */
#ifndef NODE_COUNT
#define NODE_COUNT 4
#endif
#ifndef FAILURE_COUNT
#define FAILURE_COUNT 1
#endif
#ifndef WRITE_COUNT
#define WRITE_COUNT 1
#endif
/* Pair changes without a failure. Those that replace a removed backup are not limited. */
#ifndef CHANGE_COUNT
#define CHANGE_COUNT 0
#endif
#ifndef MOVE_COUNT
#define MOVE_COUNT 0
#endif
/* Bit sets of the nodes that may fail, and of those to which the actor may move. */
#ifndef FAILING_NODES
#define FAILING_NODES 31
#endif
#ifndef RECIPIENTS
#define RECIPIENTS 31
#endif
#if NODE_COUNT < 3 || NODE_COUNT > 5 || WRITE_COUNT > 3
#error "NODE_COUNT must be 3 to 5, and WRITE_COUNT at most 3"
#endif

/* The store holds copies as a node does. A withdrawn pair is the set of the store alone. */
#define STORE NODE_COUNT
#define HOLDER_COUNT (NODE_COUNT + 1)
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) & BIT(n)) != 0)
#define IS_MEMBER(n) (!HAS(removed, n))

/*
 * A record is a token, the recipient of a move plus one, and the set of writes in the state. Writes
 * only accumulate and a move is a token's last record, so records compare as (token, sequence) does.
 */
#define TOKEN(r) ((r) >> 6)
#define IS_MOVE(r) (((r) & 56) != 0)
#define RECIPIENT(r) ((((r) >> 3) & 7) - 1)
#define WRITES(r) ((r) & 7)

/* The newest view. The pair of a removed host is its heirs. */
byte removed, viewPair[NODE_COUNT];

/* Each host. It is STABLE without a nextPair, else CATCHING_UP until isRequested. */
short current[NODE_COUNT], confirmed[NODE_COUNT], barrier[NODE_COUNT];
byte knownPair[NODE_COUNT], nextPair[NODE_COUNT];
bool isRequested[NODE_COUNT];

/* The copies of each host, and the holders that have installed its removal. */
short copies[NODE_COUNT * HOLDER_COUNT];
byte frozen[NODE_COUNT];
#define COPY(h, b) copies[(h) * HOLDER_COUNT + (b)]

/* The inheritance of each removed host. The taker starts the actor, and the keeper is the other heir. */
mtype = { CLOSED, TAKEN, EXCHANGED, OPEN };
mtype inheritance[NODE_COUNT] = OPEN;
short inherited[NODE_COUNT];
byte taker[NODE_COUNT], keeper[NODE_COUNT];

/* The registry. */
byte owner, lastToken = 1;

/* Nodes that a record or an inheritance names. The heirs of any other node have nothing to do for this name. */
byte involved = 1;
#define IS_INVOLVED(n) HAS(involved, n)

/* Bounds and the properties' history. */
byte failureCount, writeCount, changeCount, moveCount, confirmedWrites;
bool mayLoseState, wasRepaired, isKept;

/* Temporaries, which are zero between steps. */
byte i, selected;

#define IS_ACTIVE(h) (current[h] != 0 && !IS_MOVE(current[h]))
#define IS_UNOWNED (!IS_MEMBER(owner) || !IS_ACTIVE(owner))
#define HAS_CONFIRMED_START(h) (TOKEN(confirmed[h]) == TOKEN(current[h]))

/* Whether n proves that it confirmed nothing after record r: by itself, or through its heirs. */
#define HAS_NO_SUCCESSOR(n, r) \
  (IS_MEMBER(n) -> TOKEN(current[n]) <= TOKEN(r) \
                 : inheritance[n] != OPEN && (viewPair[n] & ~removed) != 0 && TOKEN(inherited[n]) <= TOKEN(r))
#ifdef MUTATE_RECIPIENT_NOT_ASKED
#define MAY_START(r) IS_UNOWNED
#else
#define MAY_START(r) (IS_UNOWNED && (!IS_MOVE(r) || HAS_NO_SUCCESSOR(RECIPIENT(r), r)))
#endif

#ifdef MUTATE_NO_JOINT_ACKS
#define IS_QUORUM(h, acks) (((acks) & knownPair[h]) != 0)
#elif defined(MUTATE_STORE_BEFORE_WITHDRAWAL)
#define IS_QUORUM(h, acks) (IS_JOINT_QUORUM(h, acks) || HAS(acks, STORE))
#else
#define IS_QUORUM(h, acks) IS_JOINT_QUORUM(h, acks)
#endif
#define IS_JOINT_QUORUM(h, acks) (((acks) & knownPair[h]) != 0 && (nextPair[h] == 0 || ((acks) & nextPair[h]) != 0))

#ifdef MUTATE_ACK_AFTER_REMOVAL
#define IS_ACKING(h, b) true
#else
#define IS_ACKING(h, b) (!HAS(frozen[h], b))
#endif
#define MAY_COPY(h, b) (HAS(knownPair[h] | nextPair[h], b) && COPY(h, b) < current[h] && IS_ACKING(h, b))

#ifdef MUTATE_ONLY_NEWCOMERS_CATCH_UP
#define IS_BEHIND(h, b) (HAS(nextPair[h] & ~knownPair[h], b) && COPY(h, b) < barrier[h])
#else
#define IS_BEHIND(h, b) (HAS(nextPair[h], b) && COPY(h, b) < barrier[h])
#endif
#ifdef MUTATE_NO_CATCH_UP
#define IS_CAUGHT_UP(h) true
#else
#define IS_CAUGHT_UP(h) \
  (!(IS_BEHIND(h, 0) || IS_BEHIND(h, 1) || IS_BEHIND(h, 2) || IS_BEHIND(h, 3) || IS_BEHIND(h, NODE_COUNT - 1) || \
     IS_BEHIND(h, STORE)))
#endif

#ifdef MUTATE_TRUST_ONE_COPY
#define HAVE_HEIRS_ANSWERED(h) ((viewPair[h] & ~removed & ~frozen[h]) == 0)
#else
#define HAVE_HEIRS_ANSWERED(h) ((viewPair[h] & removed) == 0 && frozen[h] == viewPair[h])
#endif

#ifdef MUTATE_MOVE_WITHOUT_RECORD
#define IS_SENT(h) IS_MOVE(current[h])
#else
#define IS_SENT(h) (IS_MOVE(current[h]) && confirmed[h] == current[h])
#endif

#ifdef MUTATE_MOVE_TO_BROKEN_PAIR
#define IS_PAIR_WHOLE(n) true
#else
#define IS_PAIR_WHOLE(n) ((viewPair[n] & removed) == 0)
#endif

#define LOWEST_BIT(set) ((set) & ~((set) - 1))
#ifdef MUTATE_INCOMPLETE_PAIR_IS_WHOLE
#define KEPT_HOLDER(h) 0
#else
#define KEPT_HOLDER(h) LOWEST_BIT(knownPair[h])
#endif

#ifdef MUTATE_DROP_EARLY
#define MAY_DROP(h) true
#else
#define MAY_DROP(h) (TOKEN(confirmed[taker[h]]) > TOKEN(inherited[h]))
#endif

/*
 * A further failure must cost no state once the owner has confirmed its start on a whole pair, even if it then
 * begins a move. Nor must that of the first taker, with a whole pair, while the keeper has the state.
 */
#define HAS_WHOLE_PAIR (!IS_UNOWNED && ((knownPair[owner] | nextPair[owner]) & removed) == 0)
#define IS_REPAIRED (HAS_WHOLE_PAIR && HAS_CONFIRMED_START(owner))
#define MUST_SURVIVE(n) \
  (failureCount == 0 || wasRepaired || IS_REPAIRED || (n == owner && HAS_WHOLE_PAIR && isKept && lastToken == 2))

/* The holders that have acked the record of holder i, or a later one. */
#define ACK(h, b) (COPY(h, b) >= COPY(h, i) -> BIT(b) : 0)
#define ACKS(h) (ACK(h, 0) | ACK(h, 1) | ACK(h, 2) | ACK(h, 3) | ACK(h, NODE_COUNT - 1) | ACK(h, STORE))

/* Confirms the newest record of h that a quorum has acked. */
inline confirmRecords(h) {
  for (i : 0 .. STORE) {
    if
    :: COPY(h, i) > confirmed[h] && IS_QUORUM(h, ACKS(h)) -> confirmed[h] = COPY(h, i)
    :: else
    fi
  }
  i = 0;
  confirmedWrites = confirmedWrites | WRITES(confirmed[h]);
  assert((confirmedWrites & ~WRITES(current[owner])) == 0)
}

/* A start that is reported as proven. */
inline startActor(n, record) {
  assert((confirmedWrites & ~WRITES(record)) == 0);
  lastToken++;
  owner = n;
  current[owner] = lastToken << 6 | WRITES(record)
}

/* Begins a change to the backups that stay, filled up to two with other members, or else to the store. */
inline beginChange(h, excluded) {
  selected = knownPair[h] & ~(removed | excluded | BIT(STORE));
  for (i : 0 .. NODE_COUNT - 1) {
    if
    :: i != h && !HAS(removed | excluded, i) && (selected & (selected - 1)) == 0 -> selected = selected | BIT(i)
    :: else
    fi
  }
  nextPair[h] = (selected == 0 -> BIT(STORE) : selected);
  barrier[h] = confirmed[h];
  i = 0; selected = 0
}

/* Ends a change, after which the holders outside the pair drop their copies. */
inline endChange(h) {
  nextPair[h] = 0; barrier[h] = 0; isRequested[h] = false;
  for (i : 0 .. STORE) { COPY(h, i) = (HAS(knownPair[h], i) -> COPY(h, i) : 0) }
  confirmRecords(h)
}

inline exchangeIndexes(h, n) {
  taker[h] = n; keeper[h] = n; involved = involved | BIT(n);
  for (i : 0 .. STORE) {
    if
    :: HAS(viewPair[h] & ~removed, i) ->
       inherited[h] = (COPY(h, i) > inherited[h] -> COPY(h, i) : inherited[h]);
       keeper[h] = (i != n -> i : keeper[h])
    :: else
    fi
  }
  i = 0;
  assert(inherited[h] >= confirmed[h]);
  inheritance[h] = (inherited[h] == 0 -> CLOSED : EXCHANGED)
}

#define IS_HEIR(h, n) (n < NODE_COUNT && IS_MEMBER(n) && (HAS(viewPair[h], n) || viewPair[h] == BIT(STORE)))
#define IS_KEEPING(h) ((inheritance[h] == EXCHANGED || inheritance[h] == TAKEN) && IS_MEMBER(keeper[h]))
#define HAS_ONE_HOLDER(h) ((knownPair[h] & (removed | BIT(STORE))) == 0 && (knownPair[h] & (knownPair[h] - 1)) == 0)
#define HAS_SPARE_MEMBER(h) ((removed | knownPair[h] | BIT(h)) != BIT(NODE_COUNT) - 1)
#define IS_DECIDED(h) (isRequested[h] && viewPair[h] == nextPair[h])

#define MAY_ARRIVE(h) (IS_SENT(h) && IS_MEMBER(RECIPIENT(current[h])) && TOKEN(current[h]) == lastToken)

/* Optional steps end at any moment, so that timeout finds each state in which the protocol has none left. */
bool isQuiet;
#define MAY_STEP(n) (IS_MEMBER(n) || !isQuiet)
#define MAY_CHANGE(h) \
  (!isQuiet && changeCount < CHANGE_COUNT && h == owner && !IS_UNOWNED && nextPair[h] == 0)

/* The steps between host h and holder n. */
proctype Holder(byte h; byte n) {
end:
  do
  :: d_step { /* Copy and ack. */
       MAY_COPY(h, n) && MAY_STEP(h) && MAY_STEP(n) -> COPY(h, n) = current[h]; confirmRecords(h)
     }
  :: d_step { /* Install the removal. For the store, this is the claim of the row. */
       !IS_MEMBER(h) && IS_MEMBER(n) && HAS(viewPair[h] & ~frozen[h], n) && IS_INVOLVED(h) ->
       frozen[h] = frozen[h] | BIT(n)
     }
  :: d_step { /* Exchange indexes, with n as the taker. */
       !IS_MEMBER(h) && inheritance[h] == OPEN && IS_HEIR(h, n) && IS_INVOLVED(h) && HAVE_HEIRS_ANSWERED(h) ->
       exchangeIndexes(h, n)
     }
  :: d_step { /* The keeper replaces a taker that confirmed nothing. For the store, any member does. */
       IS_KEEPING(h) && IS_HEIR(h, n) && !IS_MEMBER(taker[h]) && HAS_NO_SUCCESSOR(taker[h], inherited[h]) ->
       taker[h] = n; involved = involved | BIT(n); inheritance[h] = EXCHANGED
     }
#if CHANGE_COUNT > 0
  :: d_step { /* Replace backup n, or return from the store. */
       MAY_CHANGE(h) && HAS(knownPair[h], n) && (n != STORE || (removed | BIT(h)) != BIT(NODE_COUNT) - 1) ->
       changeCount++; beginChange(h, BIT(n))
     }
#endif
#if MOVE_COUNT > 0
  :: d_step { /* Begin a move to n, whose pair must be whole. */
       !isQuiet && moveCount < MOVE_COUNT && h == owner && !IS_UNOWNED && n != h && n != STORE &&
       HAS(RECIPIENTS & ~removed, n) && IS_PAIR_WHOLE(n) ->
       wasRepaired = wasRepaired || (failureCount > 0 && IS_REPAIRED);
       moveCount++; current[h] = current[h] | (n + 1) << 3; involved = involved | BIT(n)
     }
#endif
  od
}

/* The steps of host h, of the view for it, and of its heirs. */
proctype Host(byte h) {
end:
  do
  :: d_step { /* Write. */
       !isQuiet && writeCount < WRITE_COUNT && IS_ACTIVE(h) -> current[h] = current[h] | BIT(writeCount); writeCount++
     }
  :: d_step { /* Fail. */
       !isQuiet && failureCount < FAILURE_COUNT && HAS(FAILING_NODES & ~removed, h) ->
       mayLoseState = mayLoseState || !MUST_SURVIVE(h);
       wasRepaired = false; isKept = false;
       failureCount++;
       removed = removed | BIT(h)
     }
#ifdef MUTATE_RESTART_KEEPS_GENERATION
  :: d_step { /* A backup restarts empty without a removal. */
       !isQuiet && IS_MEMBER(h) && !IS_INVOLVED(h) && failureCount < FAILURE_COUNT ->
       mayLoseState = true; failureCount++;
       for (i : 0 .. NODE_COUNT - 1) { COPY(i, h) = 0 }
       i = 0
     }
#endif
  :: d_step { /* Take over. */
       inheritance[h] == EXCHANGED && IS_MEMBER(taker[h]) && MAY_START(inherited[h]) ->
       startActor(taker[h], inherited[h]); inheritance[h] = TAKEN; isKept = keeper[h] != taker[h]
     }
  :: d_step { /* The heirs drop the state and keep its token. */
       inheritance[h] == TAKEN && MAY_DROP(h) -> inheritance[h] = CLOSED; taker[h] = 0; keeper[h] = 0
     }
  :: d_step { /* Repair the pair. A remaining holder first becomes the pair by itself. */
       IS_MEMBER(h) && current[h] != 0 && nextPair[h] == 0 && (knownPair[h] & removed) != 0 ->
       beginChange(h, 0);
       nextPair[h] = ((knownPair[h] & ~removed) != 0 -> knownPair[h] & ~removed : nextPair[h])
     }
  :: d_step { /* Add a second holder. */
       IS_MEMBER(h) && current[h] != 0 && nextPair[h] == 0 && HAS_ONE_HOLDER(h) && HAS_SPARE_MEMBER(h) ->
       beginChange(h, 0)
     }
#ifdef STORE_FALLBACK
  :: d_step { /* Withdraw the backups, since none answers. */
       MAY_CHANGE(h) && knownPair[h] != BIT(STORE) -> changeCount++; beginChange(h, BIT(NODE_COUNT) - 1)
     }
#endif
  :: d_step { /* Abandon a change that is not yet requested. */
       IS_MEMBER(h) && !isRequested[h] && (nextPair[h] & removed) != 0 -> endChange(h)
     }
  :: d_step { /* Request. */
       IS_MEMBER(h) && nextPair[h] != 0 && !isRequested[h] && IS_CAUGHT_UP(h) -> isRequested[h] = true; barrier[h] = 0
     }
  :: d_step { /* Without any holder, request one removed and one new holder at once. */
       IS_MEMBER(h) && nextPair[h] != 0 && !isRequested[h] && !IS_CAUGHT_UP(h) && nextPair[h] != BIT(STORE) &&
       (knownPair[h] & ~removed) == 0 ->
       nextPair[h] = LOWEST_BIT(nextPair[h]) | KEPT_HOLDER(h); isRequested[h] = true; barrier[h] = 0
     }
  :: d_step { /* A view decides. */
       IS_MEMBER(h) && isRequested[h] && viewPair[h] != nextPair[h] -> viewPair[h] = nextPair[h]
     }
  :: d_step { /* Install that view. */
       MAY_STEP(h) && IS_DECIDED(h) -> knownPair[h] = nextPair[h]; endChange(h)
     }
  :: d_step { /* The recipient of a move starts. */
       MAY_STEP(h) && MAY_ARRIVE(h) -> startActor(RECIPIENT(current[h]), current[h])
     }
  :: d_step { /* The source resumes after the recipient's removal. */
       IS_MEMBER(h) && IS_MOVE(current[h]) && !IS_MEMBER(RECIPIENT(current[h])) && MAY_START(current[h]) ->
       startActor(h, current[h])
     }
  od
}

init {
  atomic {
    /* Each pair is the next two nodes. Node 0 hosts the name, and both backups have its first record. */
    for (i : 0 .. NODE_COUNT - 1) {
      viewPair[i] = BIT((i + 1) % NODE_COUNT) | BIT((i + 2) % NODE_COUNT);
      knownPair[i] = viewPair[i];
      run Host(i);
      for (selected : 0 .. STORE) { run Holder(i, selected) }
    }
    i = 0; selected = 0;
    current[0] = 1 << 6; confirmed[0] = current[0]; COPY(0, 1) = current[0]; COPY(0, 2) = current[0]
  }
  isQuiet = true;
  timeout -> assert(mayLoseState || (!IS_UNOWNED && confirmed[owner] == current[owner]))
}
