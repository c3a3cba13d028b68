/*
 * Views, leases and the fence under the `exclusive` policy.
 *
 * Messages are monotone facts, so any of them may be lost, delayed, duplicated or reordered, and a
 * crashed or paused node is one that takes no step. Rival ballots evict different members at any
 * time, whether or not those are alive, or admit joiners. Time advances in ticks; a lease lasts LEASE_TICKS.
 *
 * From UPGRADE_VIEW on, only the HOSTS of a view vote, or all its members if it has none. Of a
 * process with several members, only the first is in HOSTS. LARGE_PROCESS is the set of such members.
 *
 * Checked: one successor per view; and when a node's fence has passed, no lease remains of any view
 * before the eviction that set it.
 */
#ifndef NODE_COUNT
#define NODE_COUNT 3
#endif
#ifndef FIRST_MEMBERS
#define FIRST_MEMBERS ((1 << NODE_COUNT) - 1)
#endif
#ifndef DECISION_COUNT
#define DECISION_COUNT 1
#endif
#ifndef BALLOT_COUNT
#define BALLOT_COUNT 2
#endif
#ifndef HOSTS
#define HOSTS ((1 << NODE_COUNT) - 1)
#endif
#ifndef UPGRADE_VIEW
#define UPGRADE_VIEW 0
#endif
#define LEASE_TICKS 2
#define VIEW_COUNT (DECISION_COUNT + 1)
#define JOINERS (((1 << NODE_COUNT) - 1) & ~FIRST_MEMBERS)
#define NO_VIEW 255

#define BIT(node) (1 << (node))
#define HAS(set, node) (((set) & BIT(node)) != 0)
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
/* Nodes join in index order, so the oldest member is the lowest bit. */
#define OLDEST(set) ((set) & -(set))
#ifdef MUTATE_NO_VOTERS_WITHOUT_HOSTS
#define VOTERS(view) ((view) >= UPGRADE_VIEW -> members[view] & HOSTS : members[view])
#else
#define VOTERS(view) ((view) >= UPGRADE_VIEW && (members[view] & HOSTS) != 0 -> members[view] & HOSTS : members[view])
#endif
#define IS_MAJORITY(set, voters) (2 * COUNT(set) > COUNT(voters) \
  || (2 * COUNT(set) == COUNT(voters) && ((set) & OLDEST(voters)) != 0))
#if defined(MUTATE_ANY_HALF)
#define IS_QUORUM(set, view) (2 * COUNT(set) >= COUNT(members[view]))
#elif defined(MUTATE_COUNT_NON_VOTERS)
#define IS_QUORUM(set, view) IS_MAJORITY(set, VOTERS(view))
#elif defined(MUTATE_RULE_OF_BUILD) /* Upgraded nodes apply the new rule before a view has activated it. */
#define IS_QUORUM(set, view) (IS_MAJORITY((set) & VOTERS(view), VOTERS(view)) \
  || IS_MAJORITY((set) & HOSTS, members[view] & HOSTS))
#else
#define IS_QUORUM(set, view) IS_MAJORITY((set) & VOTERS(view), VOTERS(view))
#endif
#define AT(view, node) ((view) * NODE_COUNT + (node))
#define BALLOT(view, number) ((view) * BALLOT_COUNT + (number) - 1)

byte members[VIEW_COUNT];      /* 0 until decided */
byte lastEviction[VIEW_COUNT]; /* the latest view up to this one that removed a member, or 0 */

byte installed[NODE_COUNT];
byte promised[NODE_COUNT];
byte accepted[NODE_COUNT];
byte fenceTicks[NODE_COUNT];

/* The ticks for which a node's vote still counts, and for which some holder's lease still lasts. */
byte voteTicks[VIEW_COUNT * NODE_COUNT];
byte leaseTicks[VIEW_COUNT];

byte promisers[DECISION_COUNT * BALLOT_COUNT];
byte adoptedBallot[DECISION_COUNT * BALLOT_COUNT];
byte proposal[DECISION_COUNT * BALLOT_COUNT];
byte acceptors[DECISION_COUNT * BALLOT_COUNT];

hidden byte i, j, view, set, ticks;

inline checkFences() {
  for (i : 0 .. NODE_COUNT - 1) {
    if
    :: installed[i] != NO_VIEW && fenceTicks[i] == 0 ->
       for (j : 0 .. VIEW_COUNT - 1) {
         assert(j >= lastEviction[installed[i]] || leaseTicks[j] == 0)
       }
    :: else
    fi
  }
}

inline install(node, number) {
  installed[node] = number;
  promised[node] = 0;
  accepted[node] = 0;
  voteTicks[AT(number, node)] = LEASE_TICKS
}

#ifdef MUTATE_VOUCH_AFTER_ACCEPT
#define IS_VOUCHING(view, node) (installed[node] == (view))
#else
#define IS_VOUCHING(view, node) (installed[node] == (view) && accepted[node] == 0)
#endif

active proctype Clock() {
end:
  do
  :: d_step {
       for (view : 0 .. VIEW_COUNT - 1) {
         leaseTicks[view] = (leaseTicks[view] > 0 -> leaseTicks[view] - 1 : 0);
         for (i : 0 .. NODE_COUNT - 1) {
           ticks = voteTicks[AT(view, i)];
           voteTicks[AT(view, i)] = (ticks == 0 || IS_VOUCHING(view, i) -> ticks : ticks - 1)
         }
       }
       for (i : 0 .. NODE_COUNT - 1) {
         fenceTicks[i] = (fenceTicks[i] > 0 -> fenceTicks[i] - 1 : 0)
       }
       checkFences(); skip
     }
  :: d_step { /* Relays grant the longest lease that any quorum's votes support. */
       for (view : 0 .. VIEW_COUNT - 1) {
         for (ticks : 1 .. LEASE_TICKS) {
           set = 0;
           for (i : 0 .. NODE_COUNT - 1) {
             set = set | (voteTicks[AT(view, i)] >= ticks -> BIT(i) : 0)
           }
           if
#ifdef MUTATE_IGNORE_VOTE_AGE
           :: set != 0 && IS_QUORUM(set, view) -> leaseTicks[view] = LEASE_TICKS
#else
           :: set != 0 && IS_QUORUM(set, view) && leaseTicks[view] < ticks -> leaseTicks[view] = ticks
#endif
           :: else
           fi
         }
       }
       checkFences(); skip
     }
  od
}

#define OWN installed[node]
#define IS_DECIDING (OWN < DECISION_COUNT)

proctype Acceptor(byte node; byte number) {
end:
  do
  :: d_step {
       IS_DECIDING && number > promised[node] ->
       promised[node] = number;
       j = BALLOT(OWN, number);
       if
       :: proposal[j] == 0 ->
          promisers[j] = promisers[j] | BIT(node);
          adoptedBallot[j] = (accepted[node] > adoptedBallot[j] -> accepted[node] : adoptedBallot[j])
       :: else
       fi
     }
  :: d_step {
       IS_DECIDING && number >= promised[node] && number > accepted[node] &&
         proposal[BALLOT(OWN, number)] != 0 ->
       promised[node] = number;
       accepted[node] = number;
       j = BALLOT(OWN, number);
       acceptors[j] = acceptors[j] | BIT(node);
       if
       :: IS_QUORUM(acceptors[j], OWN) ->
          assert(members[OWN + 1] == 0 || members[OWN + 1] == proposal[j]);
          members[OWN + 1] = proposal[j];
          assert(IS_QUORUM(proposal[j], OWN + 1)); /* The view can have a successor. */
          lastEviction[OWN + 1] = ((members[OWN] & ~proposal[j]) != 0 -> OWN + 1 : lastEviction[OWN])
       :: else
       fi
     }
  od
}

proctype Learner(byte node; byte sponsor) {
end:
  do
  :: d_step {
       node == sponsor && IS_DECIDING && HAS(members[OWN + 1], node) ->
       view = OWN + 1;
       install(node, view);
#if defined(MUTATE_NO_FENCE_FOR_NON_VOTERS)
       fenceTicks[node] = ((VOTERS(view - 1) & ~members[view]) != 0 -> LEASE_TICKS : fenceTicks[node]);
#elif !defined(MUTATE_NO_FENCE)
       fenceTicks[node] = (lastEviction[view] == view -> LEASE_TICKS : fenceTicks[node]);
#endif
       checkFences(); skip
     }
  :: d_step { /* A joiner gets the admitting view and its fence from a member. */
       OWN == NO_VIEW && installed[sponsor] != NO_VIEW && HAS(members[installed[sponsor]], node) ->
       view = installed[sponsor];
       install(node, view);
#ifndef MUTATE_JOINER_WITHOUT_FENCE
       fenceTicks[node] = fenceTicks[sponsor];
#endif
       checkFences(); skip
     }
#ifdef MUTATE_RESTART_KEEPS_GENERATION
  :: d_step {
       node == sponsor && OWN != NO_VIEW && promised[node] != 0 ->
       view = OWN;
       install(node, view)
     }
#endif
  od
}

proctype Proposer(byte number; byte parent) {
  byte value;
end:
  atomic {
    promisers[BALLOT(parent, number)] != 0 && IS_QUORUM(promisers[BALLOT(parent, number)], parent) ->
    if
#ifndef MUTATE_IGNORE_ACCEPTED_VALUE
    :: adoptedBallot[BALLOT(parent, number)] != 0 ->
       value = proposal[BALLOT(parent, adoptedBallot[BALLOT(parent, number)])]
#endif
    :: else ->
       if
       :: number % 2 == 1 -> value = members[parent] & ~OLDEST(members[parent])
       :: number % 2 == 0 -> value = members[parent] & ~BIT(1)
       :: JOINERS != 0 && parent == 0 -> value = members[parent] | JOINERS
       fi;
       value = (value == 0 -> members[parent] : value)
    fi;
    proposal[BALLOT(parent, number)] = value;
    promisers[BALLOT(parent, number)] = 0;
    adoptedBallot[BALLOT(parent, number)] = 0;
    value = 0
  }
end_proposed:
  false
}

init {
  byte node, other;
  atomic {
    members[0] = FIRST_MEMBERS;
#ifdef LARGE_PROCESS
    assert(IS_QUORUM(FIRST_MEMBERS & ~LARGE_PROCESS, 0));
#endif
    for (node : 0 .. NODE_COUNT - 1) {
      if
      :: HAS(FIRST_MEMBERS, node) -> install(node, 0); run Learner(node, node)
      :: else ->
         installed[node] = NO_VIEW;
         for (other : 0 .. NODE_COUNT - 1) { run Learner(node, other) }
      fi;
      for (other : 1 .. BALLOT_COUNT) { run Acceptor(node, other) }
    }
    for (node : 0 .. DECISION_COUNT - 1) {
      for (other : 1 .. BALLOT_COUNT) { run Proposer(other, node) }
    }
  }
}
