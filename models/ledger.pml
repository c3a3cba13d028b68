/*
 * The activations of one replicated name and its row in the store: starts, stops, takeovers, moves,
 * returning hosts, refused copies and accepted losses. docs/internals/replication.md has the rules.
 *
 * It assumes what replication.pml proves: both heirs together have the last record that a holder
 * has acknowledged. An activation's index is its token. Any holder of a copy may fail or be late,
 * and the row write of a removed host may arrive at any time.
 *
 * Checked: each confirmed state has all earlier confirmed writes, unless a loss was announced.
 * With PERSIST, which adds persists and refused copies: the store has had each persist of that state.
 * With ACCEPTANCE, which adds the operator: a state that lacks a confirmed write has the loss's mark.
 * With STOP, which adds demoted holders and final states: a node drops its copy only once the row or
 * the owner's heirs have each of its confirmed writes.
 * With ROLLBACK, in which an operator accepts an earlier row: an activation ends only once that row has
 * its state, and a row that lacks a copy's claim, or goes back during its load, hides none of its writes.
 */
#ifndef TOKEN_COUNT
#define TOKEN_COUNT 3
#endif
#ifndef WRITE_COUNT
#define WRITE_COUNT 2
#endif

mtype = { LOADING, SERVING, MOVING, CLOSED, UNKNOWN, OPEN, COMPLETE, CONTINUE, ASK_STORE, DISCARD,
          SUFFICIENT, FINAL, DOUBTFUL };

/* A state is a set of writes. */
typedef Copy { mtype evidence; byte state };
typedef Activation {
  mtype heirsUse; byte heirsState; /* The last acknowledged record. */
  mtype writeMark; byte writeState; /* The row write in flight. */
  Copy inherited; /* On its heirs, or on its own host after a move. */
  Copy returned; /* On its host after an eviction, or in its data directory. */
  bool hasLastWrite
};
Activation all[TOKEN_COUNT + 1];

/* The owner, if there is one. */
byte token, state, originToken;
mtype phase = CLOSED, mark, evidence;
bool hasRival, needsCompleteRow, isEnded, hasSentContinue;

byte rowClaim, rowToken, rowState; /* rowToken is 0 in a complete row. */
byte confirmed, writeCount, i;

/* The owner's persists, the state that its copies have confirmed, and that of its last output. */
byte ownPersists, confirmableState, outputState;
byte storedState, substitute;
bool isRefused;
byte persists, savedWrites, lostWrites;

byte demotedCount; /* The owner's holders that ask the store, whatever a header says. */
bool hasConfirmed;

byte oldClaim, oldToken, oldState; /* The row of the standby. */
bool isStandbyLagging, isAccepted, isAcceptedSinceStart, isSaveOutdated;
bool isOpeningLost; /* Until the next write, a greater loss of copies may go unannounced. */

#if defined(MUTATE_STOP_WITHOUT_DEMOTION)
#define DO_HEIRS_ASK_STORE true
#elif defined(MUTATE_ONE_DEMOTED_HOLDER)
#define DO_HEIRS_ASK_STORE (!hasSentContinue || demotedCount > 0)
#else
#define DO_HEIRS_ASK_STORE (!hasSentContinue || demotedCount == 2)
#endif
#ifdef MUTATE_DROP_ON_ANY_OWNER
#define IS_SUPERSEDED (phase != CLOSED)
#else
#define IS_SUPERSEDED hasConfirmed
#endif

#define LOSS_MARK 128 /* What onStateLoss and the end of the sessions add to a state. */
#define IS_SAVED(s) (((s) & ownPersists & ~storedState) == 0)

#define OWNER all[token]
#define IS_ACTIVE (phase == SERVING || phase == MOVING)
#if defined(MUTATE_SAVED_IN_EVERY_EPOCH)
#define IS_STORED (mark == COMPLETE && (isSaveOutdated || rowState == state) && OWNER.writeMark == 0)
#else
#define IS_STORED (mark == COMPLETE && !isSaveOutdated && rowState == state && OWNER.writeMark == 0)
#endif
#define HAS_ROW_GONE_BACK (isAccepted && evidence != 0 && rowToken == 0 && \
                           (rowClaim < originToken || (rowClaim == originToken && isAcceptedSinceStart)))
#ifdef MUTATE_CONTINUE_BEFORE_OPEN
#define IS_OPEN true
#else
#define IS_OPEN (mark == OPEN)
#endif
#ifdef MUTATE_IGNORE_RIVAL
#define IS_ALONE true
#else
#define IS_ALONE (!hasRival)
#endif
#define CAN_COPIES_CONFIRM (phase == SERVING && IS_OPEN && IS_ALONE && !NEEDS_COMPLETE_ROW)
#define NEEDS_COMPLETE_ROW (needsCompleteRow || isRefused)
#ifdef MUTATE_CONTINUE_BEFORE_SAVE
#define CAN_HEIRS_CONTINUE CAN_COPIES_CONFIRM
#else
#define CAN_HEIRS_CONTINUE (CAN_COPIES_CONFIRM && IS_SAVED(state))
#endif
#ifdef MUTATE_MOVE_BEFORE_SAVE
#define CAN_MOVE CAN_COPIES_CONFIRM
#else
#define CAN_MOVE (CAN_COPIES_CONFIRM && IS_SAVED(state))
#endif
#define IS_COPIED (OWNER.heirsUse != 0 && OWNER.heirsState == state)
#define IS_RESERVED(t) (t <= TOKEN_COUNT && all[t % (TOKEN_COUNT + 1)].inherited.evidence == SUFFICIENT)
#ifdef MUTATE_NO_RESERVATION
#define IS_FREE (phase == CLOSED && token < TOKEN_COUNT)
#else
#define IS_FREE (phase == CLOSED && token < TOKEN_COUNT && !IS_RESERVED(1) && !IS_RESERVED(2) && \
                 !IS_RESERVED(3) && !IS_RESERVED(4))
#endif

inline close() {
  phase = CLOSED; state = 0; originToken = 0; mark = 0; evidence = 0;
  hasRival = false; needsCompleteRow = false; isEnded = false; hasSentContinue = false;
  ownPersists = 0; confirmableState = 0; outputState = 0; storedState = 0; substitute = 0;
  isRefused = false; demotedCount = 0; hasConfirmed = false;
  isAcceptedSinceStart = false; isSaveOutdated = false
}

inline confirm(s) {
  assert((s & confirmed) == confirmed);
  assert((s & persists & ~savedWrites) == 0);
  assert((lostWrites & ~s) == 0 || (s & LOSS_MARK));
  confirmed = (isOpeningLost -> 0 : s);
#ifdef STOP
  hasConfirmed = true;
#endif
#ifdef PERSIST
  outputState = s; confirmableState = 0
#endif
}

inline acceptLoss(lossMark) {
  state = rowState; phase = SERVING;
#ifdef ACCEPTANCE
  lostWrites = lostWrites | (confirmed & ~state); state = state | lossMark;
#endif
  confirmed = confirmed & state
}

inline start(newEvidence, newState, origin) {
  token++; state = newState; originToken = origin; evidence = newEvidence; hasRival = origin != 0;
  phase = (evidence == SUFFICIENT -> SERVING : LOADING);
  mark = (evidence == SUFFICIENT -> OPEN : UNKNOWN)
}

inline dropCopy(copy) { copy.evidence = 0; copy.state = 0 }

inline selectToken() {
  i = 1;
  do
  :: i < token -> i++
  :: break
  od
}

inline loadRow() {
#ifdef ROLLBACK
#ifndef MUTATE_ACCEPTED_ROW_WINS
  if
  :: HAS_ROW_GONE_BACK && state != rowState -> /* It opens the row, which announces the loss. */
    rowState = (rowClaim < originToken || evidence == FINAL -> state : rowState); rowToken = token;
    evidence = DOUBTFUL; confirmed = confirmed & rowState
  :: else
  fi;
#endif
  assert(!HAS_ROW_GONE_BACK || (state & ~rowState) == 0);
  isSaveOutdated = false;
#endif
  rowClaim = token;
  if
  :: rowToken == 0 -> state = rowState; mark = COMPLETE; phase = SERVING
#ifdef MUTATE_FINAL_IGNORES_ROW
  :: rowToken != 0 && evidence == FINAL -> phase = SERVING
#else
  :: rowToken != 0 && evidence == FINAL && originToken >= rowToken -> phase = SERVING
#endif
  :: else ->
    if
    :: close() /* Refused as STATE_LOST. */
    :: acceptLoss(LOSS_MARK)
#if defined(MUTATE_OPERATOR_KEEPS_ROW)
    :: acceptLoss(0); isEnded = true; needsCompleteRow = true
#elif defined(ACCEPTANCE)
    :: acceptLoss(LOSS_MARK); isEnded = true; needsCompleteRow = true /* By an operator. */
#endif
    fi
  fi;
  evidence = 0
}

inline removeOwner() {
  if
  :: OWNER.heirsUse == 0 || OWNER.heirsUse == DISCARD
  :: else ->
    OWNER.inherited.state = OWNER.heirsState;
    if
    :: OWNER.inherited.evidence = (OWNER.heirsUse == CONTINUE && demotedCount < 2 -> SUFFICIENT : FINAL)
    :: OWNER.inherited.evidence = DOUBTFUL; OWNER.inherited.state = 0
    fi
  fi;
  if
  :: IS_ACTIVE ->
    OWNER.returned.state = state;
#if defined(STOP) /* No history outlasts a stop of all nodes. */
    OWNER.hasLastWrite = mark != OPEN;
    OWNER.returned.evidence = (DO_HEIRS_ASK_STORE -> FINAL : DOUBTFUL)
#elif defined(MUTATE_RETURN_WITHOUT_PROOF)
    OWNER.returned.evidence = FINAL
#else
    OWNER.returned.evidence = (OWNER.inherited.evidence == SUFFICIENT -> DOUBTFUL : FINAL)
#endif
  :: else
  fi;
  OWNER.heirsUse = 0; OWNER.heirsState = 0;
  close()
}

/* It replaces any earlier write of that activation which is still in flight. */
inline repeatLastWrite() {
  if
#ifdef MUTATE_UNFENCED_LAST_WRITE
  :: all[i].hasLastWrite && all[i].returned.evidence == FINAL && rowToken == 0 ->
#else
  :: all[i].hasLastWrite && all[i].returned.evidence == FINAL && rowClaim <= i ->
#endif
    rowClaim = i; rowState = all[i].returned.state; rowToken = 0;
    all[i].writeMark = 0; all[i].writeState = 0
  :: else
  fi
}

active proctype replicatedName() {
  do
  :: atomic { IS_FREE -> start(0, 0, 0) }
  :: atomic { phase == LOADING -> loadRow() }
  :: atomic { phase == SERVING && !isEnded && writeCount < WRITE_COUNT ->
#ifdef PERSIST
      if
      :: ownPersists = ownPersists | (1 << writeCount); persists = persists | ownPersists
      :: true
      fi;
#endif
      state = state | (1 << writeCount); writeCount++ }
#ifdef PERSIST
  :: atomic { phase == SERVING && !isRefused && OWNER.heirsUse != 0 -> isRefused = true;
#ifdef MUTATE_SUBSTITUTE_OUTPUT_STATE
      substitute = (outputState == 0 -> OWNER.heirsState & confirmed : outputState) }
#else
      substitute = OWNER.heirsState }
#endif
  :: atomic { phase == SERVING && isRefused && IS_STORED -> isRefused = false; substitute = 0 }
  /* The outputs of a copied state wait for its persists, even beyond a refusal. */
  :: atomic { CAN_COPIES_CONFIRM && IS_COPIED -> confirmableState = state }
  :: atomic { phase == SERVING && !isEnded && confirmableState != 0 && IS_SAVED(confirmableState) ->
      confirm(confirmableState) }
#endif
  :: atomic { phase == SERVING && !isEnded -> needsCompleteRow = !needsCompleteRow } /* No pair. */
  :: atomic { phase == SERVING && !isEnded -> isEnded = true; needsCompleteRow = true }
  :: atomic { IS_ACTIVE ->
      hasSentContinue = CAN_HEIRS_CONTINUE; OWNER.heirsState = (isRefused -> substitute : state);
      OWNER.heirsUse = (hasSentContinue -> CONTINUE : ASK_STORE) }
  :: atomic { phase == SERVING && !isEnded &&
      (IS_STORED || (CAN_COPIES_CONFIRM && IS_COPIED && IS_SAVED(state))) -> confirm(state) }
#ifdef MUTATE_OPEN_AFTER_SUBSTITUTE
  :: atomic { phase == SERVING && OWNER.writeMark == 0 && !NEEDS_COMPLETE_ROW && OWNER.heirsUse != 0 ->
#else
  :: atomic { phase == SERVING && OWNER.writeMark == 0 && !NEEDS_COMPLETE_ROW && IS_COPIED ->
#endif
      mark = (mark == OPEN -> OPEN : UNKNOWN); OWNER.writeMark = OPEN; OWNER.writeState = state }
#ifdef MUTATE_COMPLETE_UNDER_CONTINUE
  :: atomic { phase == SERVING && OWNER.writeMark == 0 && NEEDS_COMPLETE_ROW ->
#else
  :: atomic { phase == SERVING && OWNER.writeMark == 0 && NEEDS_COMPLETE_ROW && !hasSentContinue ->
#endif
      mark = (mark == COMPLETE -> COMPLETE : UNKNOWN);
      OWNER.writeMark = COMPLETE; OWNER.writeState = state }
  :: atomic { phase == SERVING && isEnded && IS_STORED -> /* Its last copy may stay for ever. */
      assert(rowState == state);
      if
      :: OWNER.heirsUse != 0 && OWNER.heirsUse != CONTINUE ->
        OWNER.inherited.evidence = FINAL; OWNER.inherited.state = OWNER.heirsState
      :: true
      fi;
      OWNER.heirsUse = 0; OWNER.heirsState = 0;
      close() }
  :: atomic { CAN_MOVE && token < TOKEN_COUNT -> phase = MOVING }
#ifdef MUTATE_MOVE_UNDER_CONTINUE
  :: atomic { phase == MOVING ->
      OWNER.inherited.evidence = (hasSentContinue -> SUFFICIENT : FINAL);
#else
  :: atomic { phase == MOVING && !hasSentContinue ->
      OWNER.inherited.evidence = FINAL;
#endif
      OWNER.inherited.state = state; OWNER.heirsUse = 0; OWNER.heirsState = 0;
      i = token; close(); start(SUFFICIENT, all[i].inherited.state, i); i = 0 }
  :: atomic { phase == SERVING && hasRival && OWNER.heirsUse != 0 -> /* The release. */
      dropCopy(all[originToken].inherited); hasRival = false }
#ifdef STOP
  :: atomic { IS_ACTIVE && demotedCount < 2 -> demotedCount++ }
#endif
#ifdef ROLLBACK
  :: atomic { !isStandbyLagging -> isStandbyLagging = true;
      oldClaim = rowClaim; oldToken = rowToken; oldState = rowState }
  /* The operator gives up the confirmed writes. */
  :: atomic { isStandbyLagging && !isAccepted -> isAccepted = true;
      isAcceptedSinceStart = phase != CLOSED; isSaveOutdated = phase != CLOSED;
      isOpeningLost = true; confirmed = 0;
      rowClaim = oldClaim; rowToken = oldToken; rowState = oldState;
      oldClaim = 0; oldToken = 0; oldState = 0 }
#endif
  :: atomic { phase != CLOSED -> removeOwner() }
  :: atomic { token > 0 -> selectToken();
      if
      :: all[i].writeMark != 0 ->
        if
        :: rowClaim <= i ->
          rowClaim = i; rowState = all[i].writeState; savedWrites = savedWrites | (rowState & persists);
          rowToken = (all[i].writeMark == OPEN -> i : 0);
          if
          :: i == token && phase == SERVING -> mark = all[i].writeMark; hasRival = false;
            isSaveOutdated = false; isOpeningLost = false; storedState = rowState & ownPersists
          :: else
          fi
        :: else
        fi;
        all[i].writeMark = 0; all[i].writeState = 0
      :: all[i].inherited.evidence == SUFFICIENT && phase == CLOSED && token < TOKEN_COUNT ->
        start(SUFFICIENT, all[i].inherited.state, i);
#ifndef MUTATE_KEEPER_CONTINUES
        all[i].inherited.evidence = FINAL /* The keeper's copy. */
#endif
      :: all[i].inherited.evidence != 0 && IS_FREE ->
        start(all[i].inherited.evidence, all[i].inherited.state, i)
      :: all[i].returned.evidence != 0 && IS_FREE ->
#ifdef STOP /* The file may be read again. */
        repeatLastWrite();
        start(all[i].returned.evidence, all[i].returned.state, i)
      :: all[i].returned.evidence != 0 && IS_SUPERSEDED ->
        assert((all[i].returned.state & confirmed & ~rowState & ~OWNER.heirsState) == 0);
        dropCopy(all[i].returned); all[i].hasLastWrite = false
#else
        start(all[i].returned.evidence, all[i].returned.state, i);
        dropCopy(all[i].returned)
#endif
      :: all[i].inherited.evidence != 0 -> dropCopy(all[i].inherited) /* Its holders fail. */
      :: true
      fi;
      i = 0 }
  od
}
