/*
 * The replacement of a host by a restarted process, without waiting for the old process's lease.
 *
 * It assumes what views.pml proves: views are agreed, and an evicted member's lease ends before its
 * fence. The old process may run, pause, release its lock or end at any time. The new one starts on
 * the same lock file, or on a copy. The old process's output may stay queued for any time, and its
 * receiver may lag until it is evicted.
 *
 * Checked: once the successor of an actor has started, the old process neither runs it, nor does
 * the receiver accept its output.
 */
bool isOldRunning = true, isOldLeased = true, isLockHeld = true, hasNonce = true;
bool isOutputQueued, hasProof;
bool hasRestarted, isReplaced, isOldFenced;
bool hasReceiverInstalled, isReceiverEvicted, isReceiverLeased = true;
bool hasSuccessor;

#define IS_SETTLED (hasReceiverInstalled || isReceiverEvicted)
#define HAS_FENCE_PASSED ((!isOldFenced || !isOldLeased) && (!isReceiverEvicted || !isReceiverLeased))

active proctype OldProcess() {
end:
  do
  :: d_step { isOldRunning && isOldLeased -> assert(!hasSuccessor); isOutputQueued = true }
  :: d_step { isOldRunning -> isOldRunning = false; isLockHeld = false }
  :: d_step { /* An embedded node is closed while a handler still runs. */
       isOldRunning && isLockHeld ->
#ifndef MUTATE_CLOSE_KEEPS_NONCE
       hasNonce = false;
#endif
       isLockHeld = false
     }
  :: d_step { isReplaced -> isOldLeased = false }
  od
}

active proctype NewProcess() {
end:
  if
  :: d_step { !isLockHeld -> hasRestarted = true; hasProof = hasNonce }
  :: d_step { /* Another file or boot, whose lock is free. */
       hasRestarted = true;
#ifdef MUTATE_COPY_IS_PROOF
       hasProof = hasNonce
#endif
     }
  fi
}

active proctype Leader() {
end:
  do
  :: d_step { hasRestarted && !isReplaced -> isReplaced = true; isOldFenced = !hasProof }
  :: d_step { isReplaced && !hasReceiverInstalled -> isReceiverEvicted = true }
  od
}

active proctype Receiver() {
end:
  do
  :: d_step { isReplaced -> hasReceiverInstalled = true }
  :: d_step { isReceiverEvicted -> isReceiverLeased = false }
  :: d_step {
       isOutputQueued ->
       isOutputQueued = false;
       assert(!hasSuccessor || hasReceiverInstalled || !isReceiverLeased)
     }
  od
}

active proctype Primary() {
end:
#if defined(MUTATE_NO_SETTLING)
  d_step { isReplaced && HAS_FENCE_PASSED -> hasSuccessor = true }
#elif defined(MUTATE_NO_FENCE_AFTER_SETTLING)
  d_step { isReplaced && IS_SETTLED && (!isOldFenced || !isOldLeased) -> hasSuccessor = true }
#else
  d_step { isReplaced && IS_SETTLED && HAS_FENCE_PASSED -> hasSuccessor = true }
#endif
}
