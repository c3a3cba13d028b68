/*
 * Views that change the lease duration, as a change of cluster.max_pause does.
 *
 * The proposer issues leases to a holder and to a rival issuer, which may pass its own on to the
 * holder, from the same start and with the present duration. The proposer forgets a lease that has
 * long expired. It may be replaced by a joiner, and all voters may crash and recover without
 * knowing of any change. Quorums and statements are checked by views.pml,
 * fence.pml and recovery.pml. Times are ticks: ages, or for how long something still lasts.
 *
 * Checked: the fence of the holder's eviction, or of a recovery, outlasts each of its leases.
 */
#define BASE_TICKS 5 /* the default, which is the longest */
#define CHANGE_COUNT 3
#define NEVER 255
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define AGE(variable) variable = (variable >= 2 * BASE_TICKS -> NEVER : variable + 1)
#define TICK(variable) variable = (variable > 0 -> variable - 1 : 0)
#define REMAINING(age) ((age) < duration -> duration - (age) : 0)

byte duration = BASE_TICKS;       /* of the present view */
byte holderDuration = BASE_TICKS; /* of the view that the holder has installed */
byte changeCount;

byte leaseTicks;
byte rivalAge = NEVER;
byte knownAge = NEVER; /* of the latest lease that the proposer must assume */
byte fenceTicks;

#ifdef MUTATE_LEASE_OF_OTHER_VIEW
#define ACCEPTS_LEASE true
#else
#define ACCEPTS_LEASE (holderDuration == duration)
#endif

inline change(newDuration) {
#ifndef MUTATE_NO_FENCE_AT_DECREASE
  fenceTicks = (newDuration < duration -> MAX(fenceTicks, duration) : fenceTicks);
#endif
#ifndef MUTATE_KEEP_FORGOTTEN_STARTS
  knownAge = 0;
#endif
  duration = newDuration;
  changeCount++
}

active proctype Cluster() {
end:
  do
  :: d_step { TICK(leaseTicks); TICK(fenceTicks); AGE(rivalAge); AGE(knownAge) }
  :: d_step { ACCEPTS_LEASE -> leaseTicks = MAX(leaseTicks, holderDuration); knownAge = 0 }
  :: d_step { rivalAge = 0; knownAge = 0 }
  :: d_step { ACCEPTS_LEASE -> leaseTicks = MAX(leaseTicks, REMAINING(rivalAge)) }
  :: d_step { knownAge >= 2 * duration -> knownAge = NEVER }
  :: holderDuration = duration
  :: d_step { changeCount < CHANGE_COUNT && duration != 1 -> change(1) }
  :: d_step { changeCount < CHANGE_COUNT && duration != BASE_TICKS -> change(BASE_TICKS) }
  :: d_step { changeCount < CHANGE_COUNT && duration != 2 -> change(2) }
  :: d_step { /* A joiner takes the role; its snapshot has the fence. */
#ifdef MUTATE_JOINER_WITHOUT_FENCE
       fenceTicks = 0;
#endif
       knownAge = 0
     }
  :: /* An eviction. The rival may still pass its lease on. */
     assert(MAX(leaseTicks, REMAINING(rivalAge)) <= MAX(fenceTicks, REMAINING(knownAge)))
  :: /* A recovery. */
     assert(leaseTicks <= BASE_TICKS)
  od
}
