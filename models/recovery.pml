/*
 * Recovery under the `exclusive` policy, with a stale, copied, empty or read-only disk, after a
 * graceful full stop (FULL_STOP), and on an operator's command (COMMAND).
 *
 * Process p runs on disk p, except the last one, which runs on a copy of disk 0. Consensus is one
 * step here (views.pml checks it): a view's processes decide any successor, and a quorum first syncs it
 * only if it brings in another disk. Installed views reach a disk at any later time, or never.
 * Addresses do not occur, so any disk may answer from anywhere. A recovery seals processes one by one,
 * and evaluates its rule at one instant, which the two equal rounds of the code establish.
 *
 * Assumed: the disks that were rolled back or copied are no quorum of any view, except for the views
 * of a full stop. At a command, the declared members are down, and so is any that only they know.
 * They may return with their disks at any later time.
 * Checked: when a recovery founds a view, no earlier view without a successor has a running quorum,
 * unless all its processes are returned ones that have never met the recovered cluster.
 */
#ifndef VIEW_COUNT
#define VIEW_COUNT 2
#endif
#define DISK_COUNT 4
#define FIRST_MEMBERS 7
#define COPY DISK_COUNT
#define PROCESS_COUNT (DISK_COUNT + 1)
#define ALL_DISKS ((1 << DISK_COUNT) - 1)
#if defined(FULL_STOP) || defined(COMMAND)
#define USED_DISKS FIRST_MEMBERS /* These need three views, for which a joiner has too many states. */
#else
#define USED_DISKS ALL_DISKS
#endif
#define NO_DISK 255
#define RECOVERY_GAP 8

#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) & BIT(index)) != 0)
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define IS_QUORUM(set, view) (2 * COUNT((set) & (view)) > COUNT(view) \
  || (2 * COUNT((set) & (view)) == COUNT(view) && ((set) & (view) & -(view)) != 0))
/* The disk ids that a set of processes presents. */
#define DISKS(set) (((set) & ALL_DISKS) | ((set) >> COPY))
#define SEAL_NUMBER ((number[viewCount] / RECOVERY_GAP + 1) * RECOVERY_GAP)

/* The views in the order of their creation; view 0 is that of a new disk. */
byte viewCount;
byte number[VIEW_COUNT + 1];
byte members[VIEW_COUNT + 1]; /* disk ids */
byte listed[VIEW_COUNT + 1];  /* the disk ids that a disk stores for the view */
byte stopViews;               /* the views in which every member drains */
byte epoch;                   /* the recovery epoch of the last view */
byte running;                 /* the processes whose present generation is in the last view */

byte storedView[PROCESS_COUNT];
byte storedEpoch[PROCESS_COUNT];
byte candidates[PROCESS_COUNT];      /* disk ids */
byte candidateNumber[PROCESS_COUNT]; /* the view that they may be members of */

byte backupDisk = NO_DISK, backupView, backupCandidates, backupCandidateNumber;
byte rolledBack, emptied, readOnly; /* disk ids */
bool hasCopy;

byte founders, sealed; /* processes */
byte unaware;          /* the processes that a command has left out, and that have not met its cluster */
byte p, next, acceptors, declared;
hidden byte i, newest, newestEpoch, required, answering, isAssumed;

/* Sets isAssumed to whether `disks` are no quorum of any view, nor of `newMembers`. */
inline checkAssumption(disks, newMembers) {
#ifdef MUTATE_QUORUM_ROLLED_BACK
  isAssumed = true
#else
  isAssumed = newMembers == 0 || !IS_QUORUM(disks, newMembers);
  for (i : 1 .. viewCount) {
#ifdef MUTATE_ONE_FOUNDER
    /* A single lost disk must be harmless in a cluster of three, whatever view it founds. */
    isAssumed = isAssumed && (number[i] == RECOVERY_GAP || !IS_QUORUM(disks, members[i]))
#else
    isAssumed = isAssumed && (HAS(stopViews, i) || !IS_QUORUM(disks, members[i]))
#endif
  }
#endif
}

inline endGeneration() {
  running = running & ~BIT(p);
  sealed = sealed & ~BIT(p)
}

inline appendView(viewNumber, processes) {
  number[viewCount + 1] = viewNumber;
  viewCount++;
  members[viewCount] = DISKS(processes);
  listed[viewCount] = DISKS(processes);
  unaware = unaware & ~processes;
  running = processes & ~sealed
}

inline stepProcess() {
  if
  :: d_step { /* The installed view reaches the disk. */
       HAS(running & ~readOnly, p) && storedView[p] < viewCount ->
       storedView[p] = viewCount; storedEpoch[p] = epoch; candidates[p] = 0; candidateNumber[p] = 0
     }
#ifdef COMMAND
  :: d_step { HAS(running, p) -> endGeneration() } /* A crash. */
  :: d_step { /* A returned process meets a member of the recovered cluster, and discards its view. */
       HAS(unaware, p) && running != 0 ->
       unaware = unaware & ~BIT(p);
#ifndef MUTATE_MEETING_NOT_STORED
       storedView[p] = 0; storedEpoch[p] = epoch
#endif
     }
#endif
  :: d_step { /* A seal, which also stands for a restart. */
       founders != 0 && !HAS(sealed, p) && (HAS(USED_DISKS, p) || (p == COPY && hasCopy)) ->
       endGeneration();
       sealed = sealed | BIT(p);
#ifndef MUTATE_NO_SEAL_SYNC
       candidates[p] = candidates[p] | (HAS(readOnly, p) -> 0 : DISKS(founders));
       candidateNumber[p] = (HAS(readOnly, p) -> candidateNumber[p] : SEAL_NUMBER)
#endif
     }
#ifdef STALE_DISK
  :: d_step {
       p < 2 && backupDisk == NO_DISK && rolledBack == 0 ->
       backupDisk = p; backupView = storedView[p];
       backupCandidates = candidates[p]; backupCandidateNumber = candidateNumber[p]
     }
  :: d_step {
       backupDisk == p ->
       checkAssumption(BIT(p), 0);
       if
       :: isAssumed ->
          endGeneration();
          rolledBack = BIT(p); storedView[p] = backupView;
          candidates[p] = backupCandidates; candidateNumber[p] = backupCandidateNumber;
          backupDisk = NO_DISK; backupView = 0; backupCandidates = 0; backupCandidateNumber = 0
       :: else
       fi
     }
#endif
#ifdef COPIED_DISK
  :: d_step {
       p == COPY && !hasCopy ->
       checkAssumption(1, 0);
       if
       :: isAssumed ->
          hasCopy = true; rolledBack = 1; storedView[p] = storedView[0];
          candidates[p] = candidates[0]; candidateNumber[p] = candidateNumber[0]
       :: else
       fi
     }
#endif
#ifdef READ_ONLY_DISK
  :: d_step { p < DISK_COUNT && !HAS(readOnly, p) && COUNT(readOnly) < READ_ONLY_DISK -> readOnly = readOnly | BIT(p) }
#endif
#ifdef EMPTY_DISK
  :: d_step { /* The disk gets a new id, which no view contains. */
       p < 2 && !HAS(emptied, p) ->
       endGeneration();
       emptied = emptied | BIT(p); storedView[p] = 0; candidates[p] = 0; candidateNumber[p] = 0
     }
#endif
  :: skip
  fi
}

/* The processes `acceptors` decide that `next` follows the last view. */
inline decide() {
  checkAssumption(rolledBack, next);
  if
  :: isAssumed && (next & emptied) == 0 && (acceptors & ~running) == 0 &&
       ((acceptors & readOnly) == 0 || (next & ~members[viewCount]) == 0) &&
       IS_QUORUM(acceptors, members[viewCount]) ->
#ifndef MUTATE_NO_PROPOSAL_SYNC
     for (i : 0 .. DISK_COUNT - 1) {
       if
       :: HAS(acceptors, i) && (next & ~members[viewCount]) != 0 ->
          storedView[i] = viewCount; storedEpoch[i] = epoch; candidates[i] = next & ~members[viewCount];
          candidateNumber[i] = number[viewCount] + 1
       :: else
       fi
     }
#endif
     appendView(number[viewCount] + 1, next)
  :: else
  fi
}

/* Every member drains, and all but `next` leave. */
inline stop() {
  if
  :: running == members[viewCount] && (next & ~running) == 0 && next != running ->
     appendView(number[viewCount] + 1, next);
     stopViews = stopViews | BIT(viewCount);
#ifndef MUTATE_STOP_SHRINKS
     listed[viewCount] = listed[viewCount - 1]
#endif
  :: else
  fi
}

/* Sets `newest` to the newest stored view of the highest epoch, and `required` to its disks. */
inline findRequired() {
  newest = 0;
  newestEpoch = 0;
#ifndef MUTATE_IGNORE_EPOCH
  for (i : 0 .. PROCESS_COUNT - 1) {
    newestEpoch = (HAS(sealed, i) && storedEpoch[i] > newestEpoch -> storedEpoch[i] : newestEpoch)
  }
#endif
  for (i : 0 .. PROCESS_COUNT - 1) {
    newest = (HAS(sealed, i) && storedEpoch[i] >= newestEpoch && storedView[i] > newest -> storedView[i] : newest)
  }
  required = listed[newest];
  for (i : 0 .. PROCESS_COUNT - 1) {
    required = required | (HAS(sealed, i) && candidateNumber[i] > number[newest] -> candidates[i] : 0)
  }
}

/* The operator confirms that the disks `declared` are dead. */
inline tryFoundOnCommand() {
  findRequired();
  if
#ifdef MUTATE_UNCONFIRMED
  :: newest > 0 && (running & (declared | ~required)) == 0 ->
#else
  :: newest > 0 && (running & (declared | ~required)) == 0 && (required & ~sealed & ~declared) == 0 ->
#endif
     assert(!IS_QUORUM(running, members[viewCount]));
     epoch++;
     for (i : 0 .. DISK_COUNT - 1) { /* The responders meet the founder. */
       storedView[i] = (HAS(sealed, i) -> 0 : storedView[i]);
       storedEpoch[i] = (HAS(sealed, i) -> epoch : storedEpoch[i])
     }
     unaware = USED_DISKS & ~sealed;
     sealed = 0;
     appendView(SEAL_NUMBER, founders);
     founders = 0
  :: else
  fi
}

inline tryFound() {
  findRequired();
#ifdef MUTATE_EMPTY_DISK_KEEPS_ID
  answering = DISKS(sealed);
#else
  answering = DISKS(sealed) & ~emptied;
#endif
#ifndef MUTATE_UNSYNCED_MAJORITY
  if
  :: 2 * COUNT(members[newest] & readOnly) >= COUNT(members[newest]) ||
       2 * COUNT(DISKS(founders) & readOnly) >= COUNT(DISKS(founders)) -> answering = 0
  :: else
  fi;
#endif
  if
#ifdef MUTATE_QUORUM_SUFFICES
  :: newest > 0 && IS_QUORUM(answering, required) ->
#else
  :: newest > 0 && (required & ~answering) == 0 && (sealed & ~unaware) != 0 ->
#endif
     assert(!IS_QUORUM(DISKS(running), members[viewCount]));
     checkAssumption(rolledBack, DISKS(founders));
     sealed = 0;
     if
     :: viewCount < VIEW_COUNT && isAssumed && (founders & emptied) == 0 -> appendView(SEAL_NUMBER, founders)
     :: else
     fi;
     founders = 0
  :: else
  fi
}

init {
  d_step { appendView(1, FIRST_MEMBERS) }
end:
  do
  :: atomic { select (p : 0 .. 4); stepProcess(); p = 0 }
  :: atomic {
       viewCount < VIEW_COUNT && !HAS(stopViews, viewCount) ->
       select (next : 1 .. USED_DISKS);
       select (acceptors : 1 .. USED_DISKS);
       d_step { decide(); next = 0; acceptors = 0 }
     }
#ifdef FULL_STOP
  :: atomic { viewCount < VIEW_COUNT -> select (next : 1 .. USED_DISKS); d_step { stop(); next = 0 } }
#endif
#ifdef COMMAND
  :: atomic {
       viewCount < VIEW_COUNT && epoch == 0 && founders != 0 && (founders & ~sealed) == 0 ->
       select (declared : 0 .. USED_DISKS);
       d_step { tryFoundOnCommand(); declared = 0 }
     }
#endif
  :: atomic { /* Three founders: with or without the first disk, the joiner and the copy. */
       founders == 0 ->
       if
       :: founders = 7
       :: USED_DISKS == ALL_DISKS -> founders = 11
       :: USED_DISKS == ALL_DISKS -> founders = 14
       :: hasCopy -> founders = 22
#if defined(MUTATE_ONE_FOUNDER) || defined(FULL_STOP) || defined(COMMAND)
       :: founders = 1
#endif
#ifdef COMMAND
       :: founders = 6
#endif
       fi
     }
  :: d_step { founders != 0 && (founders & ~sealed) == 0 -> tryFound(); skip }
  od
}
