/*
 * Automatic recovery under the `exclusive` policy, with a stale, copied, empty or read-only disk.
 *
 * Process p runs on disk p, except the last one, which runs on a copy of disk 0. Consensus is one
 * step here (views.pml checks it): a view's processes decide any successor, and a quorum first syncs it
 * only if it brings in another disk. Installed views reach a disk at any later time, or never.
 * Addresses do not occur, so any disk may answer from anywhere. A recovery seals processes one by one,
 * and evaluates its rule at one instant, which the two equal rounds of the code establish.
 *
 * Assumed: the disks that were rolled back or copied are no quorum of any view.
 * Checked: when a recovery founds a view, no earlier view without a successor has a running quorum.
 */
#ifndef VIEW_COUNT
#define VIEW_COUNT 2
#endif
#define DISK_COUNT 4
#define FIRST_MEMBERS 7
#define COPY DISK_COUNT
#define PROCESS_COUNT (DISK_COUNT + 1)
#define ALL_DISKS ((1 << DISK_COUNT) - 1)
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
byte running;                 /* the processes whose present generation is in the last view */

byte storedView[PROCESS_COUNT];
byte candidates[PROCESS_COUNT];      /* disk ids */
byte candidateNumber[PROCESS_COUNT]; /* the view that they may be members of */

byte backupDisk = NO_DISK, backupView, backupCandidates, backupCandidateNumber;
byte rolledBack, emptied, readOnly; /* disk ids */
bool hasCopy;

byte founders, sealed; /* processes */
byte p, next, acceptors;
hidden byte i, newest, required, answering, isAssumed;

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
    isAssumed = isAssumed && !IS_QUORUM(disks, members[i])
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
  running = processes & ~sealed
}

inline stepProcess() {
  if
  :: d_step { /* The installed view reaches the disk. */
       HAS(running & ~readOnly, p) && storedView[p] < viewCount ->
       storedView[p] = viewCount; candidates[p] = 0; candidateNumber[p] = 0
     }
  :: d_step { /* A seal, which also stands for a restart. */
       founders != 0 && !HAS(sealed, p) && (p != COPY || hasCopy) ->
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
          storedView[i] = viewCount; candidates[i] = next & ~members[viewCount];
          candidateNumber[i] = number[viewCount] + 1
       :: else
       fi
     }
#endif
     appendView(number[viewCount] + 1, next)
  :: else
  fi
}

inline tryFound() {
  newest = 0;
  for (i : 0 .. PROCESS_COUNT - 1) {
    newest = (HAS(sealed, i) && storedView[i] > newest -> storedView[i] : newest)
  }
  required = members[newest];
  for (i : 0 .. PROCESS_COUNT - 1) {
    required = required | (HAS(sealed, i) && candidateNumber[i] > number[newest] -> candidates[i] : 0)
  }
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
  :: newest > 0 && (required & ~answering) == 0 ->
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
       viewCount < VIEW_COUNT ->
       select (next : 1 .. 15);
       select (acceptors : 1 .. 15);
       d_step { decide(); next = 0; acceptors = 0 }
     }
  :: atomic { /* Three founders: with or without the first disk, the joiner and the copy. */
       founders == 0 ->
       if
       :: founders = 7
       :: founders = 11
       :: founders = 14
       :: hasCopy -> founders = 22
#ifdef MUTATE_ONE_FOUNDER
       :: founders = 1
#endif
       fi
     }
  :: d_step { founders != 0 && (founders & ~sealed) == 0 -> tryFound(); skip }
  od
}
