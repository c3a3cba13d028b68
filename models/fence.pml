/*
 * The fence that runs from an evicted member's last lease, and not from its eviction.
 *
 * Node 0 proposes to evict the last node. It may issue any lease at any time before it decides.
 * Nodes 1 to ISSUER_COUNT are rival issuers: each issues leases that a quorum's vouches back, or
 * passes on its own lease with the vouches of a transfer set. A member vouches for any issuer at any
 * time until it accepts, and then states its latest vouch for each rival and, if it is one, its own
 * leases to the evicted node, which it no longer serves. Every time is the number of
 * ticks for which something still lasts. Views and ballots are checked by views.pml.
 *
 * With VIEW_COUNT=2, a view that evicts nobody comes first. It forgets the vouches, as if every
 * member that gave them had been replaced.
 *
 * Checked: when the fence has passed, the evicted member has no lease and can get none.
 */
#ifndef NODE_COUNT
#define NODE_COUNT 4
#endif
#ifndef ISSUER_COUNT
#define ISSUER_COUNT 1
#endif
#ifndef VIEW_COUNT
#define VIEW_COUNT 1
#endif
#define LEASE_TICKS 2
#define EVICTED (NODE_COUNT - 1)
#define TRANSFER_SIZE (NODE_COUNT * 2 / 5 + 1)
#define OLDEST 1
#define IS_QUORUM(count, hasOldest) (2 * (count) > NODE_COUNT || (2 * (count) == NODE_COUNT && (hasOldest)))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define VOUCH(issuer, node) vouchTicks[((issuer) - 1) * NODE_COUNT + (node)]
#define IS_HOLDER(node) ((node) == EVICTED || ((node) >= 1 && (node) <= ISSUER_COUNT))

byte vouchTicks[ISSUER_COUNT * NODE_COUNT];
byte leaseTicks[NODE_COUNT];
bool hasAccepted[NODE_COUNT];
byte rivalIssuedTicks[ISSUER_COUNT + 1];

/* The proposer's knowledge. */
byte issuedTicks[NODE_COUNT];
bool hasReported[NODE_COUNT];
byte reportCount;
byte statedVouchTicks[ISSUER_COUNT + 1];
byte statedIssuedTicks;
byte otherTicks; /* of earlier views */

byte view = 1;
bool isDecided;
byte fenceTicks;

hidden byte i, count, ticks, backedTicks;

#define TICK(variable) variable = (variable > 0 -> variable - 1 : 0)
#define CHECK assert(!isDecided || leaseTicks[EVICTED] <= fenceTicks)

#ifdef MUTATE_IGNORE_TRANSFERS
#define MAY_TRANSFER false
#else
#define MAY_TRANSFER (NODE_COUNT - reportCount >= TRANSFER_SIZE)
#endif

inline closeView() {
  fenceTicks = MAX(otherTicks, statedIssuedTicks);
  for (i : 1 .. ISSUER_COUNT) {
    otherTicks = MAX(otherTicks, statedVouchTicks[i]);
    fenceTicks = (hasReported[i] -> fenceTicks : MAX(fenceTicks, statedVouchTicks[i]));
    statedVouchTicks[i] = 0
  }
  for (i : 0 .. NODE_COUNT - 1) {
    otherTicks = (MAY_TRANSFER && !hasReported[i] -> MAX(otherTicks, issuedTicks[i]) : otherTicks)
  }
  fenceTicks = (MAY_TRANSFER -> MAX(fenceTicks, otherTicks) : fenceTicks);
  statedIssuedTicks = 0
}

inline enterNextView() {
  view++;
  fenceTicks = 0;
  statedIssuedTicks = 0;
  for (i : 1 .. ISSUER_COUNT) { statedVouchTicks[i] = 0 }
  reportCount = 0;
  for (i : 0 .. NODE_COUNT - 1) { hasAccepted[i] = false; hasReported[i] = false }
  for (i : 0 .. ISSUER_COUNT * NODE_COUNT - 1) { vouchTicks[i] = 0 }
  skip
}

active proctype Proposer() {
end:
  do
  :: d_step {
       for (i : 0 .. ISSUER_COUNT * NODE_COUNT - 1) { TICK(vouchTicks[i]) }
       for (i : 0 .. NODE_COUNT - 1) { TICK(leaseTicks[i]); TICK(issuedTicks[i]) }
       for (i : 1 .. ISSUER_COUNT) { TICK(statedVouchTicks[i]); TICK(rivalIssuedTicks[i]) }
       TICK(statedIssuedTicks); TICK(otherTicks); TICK(fenceTicks)
     }
  :: d_step {
       !isDecided && IS_QUORUM(reportCount, hasReported[OLDEST]) ->
       closeView();
       if
       :: view < VIEW_COUNT ->
#ifdef MUTATE_FORGET_EARLIER_VIEW
          otherTicks = 0;
#endif
          enterNextView()
       :: else ->
#ifndef MUTATE_IGNORE_OWN_LEASES
          fenceTicks = MAX(fenceTicks, issuedTicks[EVICTED]);
#endif
          isDecided = true;
          otherTicks = 0;
          for (i : 0 .. NODE_COUNT - 1) { issuedTicks[i] = 0 }
       fi;
       CHECK
     }
  :: d_step { /* Another proposer decides the first view. */
       view < VIEW_COUNT ->
#ifndef MUTATE_TRUST_OTHER_PROPOSER
       otherTicks = LEASE_TICKS;
#endif
       enterNextView()
     }
  od
}

proctype Member(byte node) {
end:
  do
  :: d_step { IS_HOLDER(node) && !isDecided -> leaseTicks[node] = LEASE_TICKS; issuedTicks[node] = LEASE_TICKS }
  :: d_step {
       !isDecided && !hasReported[node] ->
       hasAccepted[node] = true;
       hasReported[node] = true;
       reportCount++;
#ifndef MUTATE_IGNORE_REPORTS
       for (i : 1 .. ISSUER_COUNT) { statedVouchTicks[i] = MAX(statedVouchTicks[i], VOUCH(i, node)) }
#endif
       if
       :: node >= 1 && node <= ISSUER_COUNT -> statedIssuedTicks = MAX(statedIssuedTicks, rivalIssuedTicks[node])
       :: else
       fi
     }
  od
}

#ifdef MUTATE_ISSUE_AFTER_STATEMENT
#define IS_WITHHELD(issuer, node) false
#else
#define IS_WITHHELD(issuer, node) ((node) == EVICTED && view == VIEW_COUNT && hasAccepted[issuer])
#endif

proctype Renewal(byte issuer; byte node) {
end:
  do
#ifdef MUTATE_VOUCH_AFTER_ACCEPT
  :: VOUCH(issuer, node) = LEASE_TICKS
#else
  :: d_step { !hasAccepted[node] -> VOUCH(issuer, node) = LEASE_TICKS }
#endif
  :: d_step {
       IS_HOLDER(node) && !IS_WITHHELD(issuer, node) ->
       backedTicks = 0;
       for (ticks : 1 .. LEASE_TICKS) {
         count = 0;
         for (i : 0 .. NODE_COUNT - 1) { count = count + (VOUCH(issuer, i) >= ticks) }
         if
         :: IS_QUORUM(count, VOUCH(issuer, OLDEST) >= ticks) -> backedTicks = ticks
#ifdef MUTATE_TRANSFER_ALONE
         :: leaseTicks[issuer] >= ticks -> backedTicks = ticks
#elif defined(MUTATE_TRANSFER_WITHOUT_OWN_VOUCH)
         :: count >= TRANSFER_SIZE && leaseTicks[issuer] >= ticks -> backedTicks = ticks
#else
         :: count >= TRANSFER_SIZE && MIN(leaseTicks[issuer], VOUCH(issuer, issuer)) >= ticks -> backedTicks = ticks
#endif
         :: else
         fi
       }
       leaseTicks[node] = MAX(leaseTicks[node], backedTicks);
       rivalIssuedTicks[issuer] = (node == EVICTED -> MAX(rivalIssuedTicks[issuer], backedTicks) : rivalIssuedTicks[issuer]);
       CHECK
     }
  od
}

init {
  byte node, issuer;
  atomic {
    for (node : 0 .. NODE_COUNT - 1) {
      run Member(node);
      for (issuer : 1 .. ISSUER_COUNT) { run Renewal(issuer, node) }
    }
  }
}
