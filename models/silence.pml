/*
 * The leader's rounds never make a healthy member silent, and do make a crashed one silent.
 *
 * In each round the leader is connected, cut off or paused, for any length of time. The subject is
 * healthy: it pauses for at most PAUSE_ROUNDS, runs for at least RUN_ROUNDS in between, and answers
 * in any round in which it runs and the leader is connected. The witness stands for the member of the
 * quorum that lies on the subject's side. It echoes the rounds in which the leader was connected, and
 * an echo also covers the first COVER_ROUNDS of a cut. The subject's first missed round follows its
 * last contact by OVERDUE_ROUNDS. The constants are the defaults, in rounds of 208 ms.
 *
 * In any connected round a standby may copy the leader's count, and it may take the role at any later
 * time. It does not learn of the subject's contacts meanwhile. Its rounds begin at other instants, so
 * it may misjudge the age of its copy by one round.
 *
 * A member that reports an impairment is not modelled. It may be evicted after fewer rounds.
 */
#define REQUIRED_ROUNDS 13
#define MAX_GAP_ROUNDS 5
#define COVER_ROUNDS 2
#define OVERDUE_ROUNDS 1
#ifndef PAUSE_ROUNDS
#define PAUSE_ROUNDS 10
#endif
#ifndef SKEW_ROUNDS
#define SKEW_ROUNDS 1
#endif
#ifndef RUN_ROUNDS
#define RUN_ROUNDS 8
#endif

active proctype Rounds() {
  byte pausedCount, runningCount = RUN_ROUNDS, graceCount, echoedCount, cutCount, crashedCount, copiedCount;
  short gapCount, copyAge;
  bool isConnected, isPolled, isCrashed;
  do
  :: atomic {
       if
       :: pausedCount < PAUSE_ROUNDS && (pausedCount > 0 || runningCount == RUN_ROUNDS) -> pausedCount++; runningCount = 0
       :: pausedCount = 0; runningCount = (runningCount < RUN_ROUNDS -> runningCount + 1 : RUN_ROUNDS)
       :: isCrashed = true; pausedCount = 0
       fi;
       if
       :: skip
       :: echoedCount = copiedCount; gapCount = copyAge; graceCount = 0; cutCount = COVER_ROUNDS + 1; crashedCount = 0
       fi;
       if
       :: isConnected = true; isPolled = true; cutCount = 0
       :: isConnected = false; isPolled = true; cutCount = (cutCount > COVER_ROUNDS -> cutCount : cutCount + 1)
       :: isConnected = false; isPolled = false; cutCount = COVER_ROUNDS + 1
       fi;
       if
       :: isConnected && pausedCount == 0 && !isCrashed -> graceCount = OVERDUE_ROUNDS; echoedCount = 0; gapCount = 0
       :: else ->
          if
          :: graceCount > 0 -> graceCount--
#ifdef MUTATE_COUNT_UNECHOED_ROUNDS
          :: graceCount == 0 && isPolled -> echoedCount = (echoedCount < REQUIRED_ROUNDS -> echoedCount + 1 : echoedCount)
#else
          :: graceCount == 0 && cutCount <= COVER_ROUNDS ->
             echoedCount = (echoedCount < REQUIRED_ROUNDS -> echoedCount + 1 : echoedCount);
             gapCount = 0
#endif
          :: else ->
             gapCount = (gapCount > MAX_GAP_ROUNDS -> gapCount : gapCount + 1);
#ifndef MUTATE_NO_GAP_LIMIT
             echoedCount = (gapCount > MAX_GAP_ROUNDS -> 0 : echoedCount)
#endif
          fi
       fi;
       if
       :: cutCount <= COVER_ROUNDS -> copiedCount = echoedCount; copyAge = SKEW_ROUNDS - 1
       :: cutCount <= COVER_ROUNDS -> copiedCount = echoedCount; copyAge = SKEW_ROUNDS
       :: copyAge = (copyAge > MAX_GAP_ROUNDS -> copyAge : copyAge + 1);
#ifndef MUTATE_COPY_NEVER_EXPIRES
          copiedCount = (copyAge > MAX_GAP_ROUNDS -> 0 : copiedCount)
#endif
       fi;
       crashedCount = (isCrashed && isConnected -> (crashedCount < 255 -> crashedCount + 1 : 255) : 0);
       /* A ballot needs a connected leader, whose polls of that round have gone unanswered too. */
       assert(isCrashed || !isConnected || echoedCount < REQUIRED_ROUNDS);
       assert(crashedCount < REQUIRED_ROUNDS + OVERDUE_ROUNDS || echoedCount == REQUIRED_ROUNDS)
     }
  od
}
