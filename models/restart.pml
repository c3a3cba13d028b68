/*
 * The removal of a host whose process has ended, without waiting for its lease.
 *
 * It assumes what views.pml proves: views are agreed, and an evicted member's lease ends before its
 * fence. The old process may run, pause, close its node or end at any time. The proof comes from a
 * new process on the same lock file, or from a witness that reads a pipe from the old process. The
 * notice of an earlier process at that address may still be on its way. The old process's output
 * may stay queued for any time, and its receiver may lag until it is evicted. The primary may have
 * acquired its shard in an earlier view, which the receiver has reported and the old process has not.
 *
 * Checked: once the successor of an actor has started, the old process neither runs it, nor does
 * the receiver accept its output.
 */
bool isOldRunning = true, isOldLeased = true, isLockHeld = true, hasNonce = true, isPipeOpen = true;
bool isOutputQueued, hasLockProof, hasNotice, hasEarlierNotice = true;
bool hasRestarted, isRemoved, isRefilled, isOldFenced;
bool hasReceiverInstalled, isReceiverEvicted, isReceiverLeased = true;
bool hasSuccessor;

#define IS_SETTLED (hasReceiverInstalled || isReceiverEvicted)
#define HAS_FENCE_PASSED ((!isOldFenced || !isOldLeased) && (!isReceiverEvicted || !isReceiverLeased))

active proctype OldProcess() {
end:
  do
  :: d_step { isOldRunning && isOldLeased -> assert(!hasSuccessor); isOutputQueued = true }
  :: d_step { isOldRunning -> isOldRunning = false; isLockHeld = false; isPipeOpen = false }
  :: d_step { /* An embedded node is closed while a handler still runs. */
       isOldRunning && isLockHeld ->
#ifndef MUTATE_CLOSE_KEEPS_NONCE
       hasNonce = false;
#endif
#ifdef MUTATE_CLOSE_ENDS_PIPE
       isPipeOpen = false;
#endif
       isLockHeld = false
     }
  :: d_step { isRemoved -> isOldLeased = false }
  od
}

active proctype NewProcess() {
end:
  if
  :: d_step { !isLockHeld -> hasRestarted = true; hasLockProof = hasNonce }
  :: d_step { /* Another file or boot, whose lock is free. */
       hasRestarted = true;
#ifdef MUTATE_COPY_IS_PROOF
       hasLockProof = hasNonce
#endif
     }
  fi
}

active proctype Witness() {
end:
#ifdef MUTATE_PROBE_IS_PROOF
  /* A reset, an ICMP error, silence and a missing process id can all occur at any time. */
  hasNotice = true
#else
  d_step { !isPipeOpen -> hasNotice = true }
#endif
}

active proctype Leader() {
end:
  do
  :: d_step {
       hasRestarted && !isRemoved ->
       isRemoved = true; isRefilled = true; isOldFenced = !hasLockProof && !hasNotice
     }
  :: d_step { hasNotice && !isRemoved -> isRemoved = true }
  :: d_step {
       hasEarlierNotice ->
#ifdef MUTATE_NOTICE_NAMES_ADDRESS
       hasNotice = true;
#endif
       hasEarlierNotice = false
     }
  :: d_step { isRemoved && !hasReceiverInstalled -> isReceiverEvicted = true }
  od
}

active proctype Receiver() {
end:
  do
  :: d_step { isRemoved -> hasReceiverInstalled = true }
  :: d_step { isReceiverEvicted -> isReceiverLeased = false }
  :: d_step {
       isOutputQueued ->
       isOutputQueued = false;
       assert(!hasSuccessor || hasReceiverInstalled || !isReceiverLeased)
     }
  od
}

active proctype Primary() {
  bool hasEntry, isSettled;
  if
  :: hasEntry = true
  :: skip
  fi;
end:
  do
  :: d_step {
       isRemoved && HAS_FENCE_PASSED ->
#if defined(MUTATE_NO_SETTLING)
       isSettled = true;
#elif defined(MUTATE_VACANT_SLOT_NEEDS_NO_SETTLING)
       isSettled = IS_SETTLED || (hasEntry && !isRefilled);
#elif defined(MUTATE_EARLIER_VIEW_SUFFICES)
       /* The removal has settled the earlier view, which only the old process had not reported. */
       isSettled = IS_SETTLED || !hasEntry;
#else
       isSettled = IS_SETTLED;
#endif
       hasSuccessor = hasSuccessor || isSettled
     }
#ifdef MUTATE_NO_FENCE_AFTER_SETTLING
  :: d_step { isRemoved && IS_SETTLED && (!isOldFenced || !isOldLeased) -> hasSuccessor = true }
#endif
  od
}
