/*
 * One durable message (S12), from an outbox to a receiver. Either may crash. A sender that was replaced keeps running,
 * as under the policy available, but its writes fail. The network holds any transmission for any time, and may repeat it.
 * An answer reaches the sender at once or never.
 *
 * MUTATE_SEND_BEFORE_ID      the sender uses a session's id before it has saved it
 * MUTATE_CLOSE_BEFORE_WRITE  the sender closes the session before it has saved that the message is confirmed
 * MUTATE_ACK_BEFORE_WRITE    the receiver answers before its write
 */
#define SENDER_COUNT 3
#define SESSION_COUNT 4

/* The transmissions that have ever been sent; inputs have one bit for each session. */
byte sent_inputs;
bool sent_open, sent_close;

/* The sender's activations, of which the last holds the claim, and its last write. */
byte sender_count = 1, id[SENDER_COUNT], saved_id[SENDER_COUNT], stored_id;
bool is_confirmed[SENDER_COUNT], is_close_saved[SENDER_COUNT], is_close_stored;

/* The receiver, and its last write. */
byte session, session_count, applied_count, stored_session, stored_count;
bool is_used, is_used_stored;

#ifdef MUTATE_ACK_BEFORE_WRITE
#define CAN_ANSWER true
#else
#define CAN_ANSWER (stored_session == session && is_used_stored == is_used && stored_count == applied_count)
#endif
#ifdef MUTATE_SEND_BEFORE_ID
#define CAN_SEND true
#else
#define CAN_SEND (saved_id[s] == id[s])
#endif
#ifdef MUTATE_CLOSE_BEFORE_WRITE
#define CAN_CLOSE is_confirmed[s]
#else
#define CAN_CLOSE is_close_saved[s]
#endif
#define WAS_SENT(session_id) (session_id != 0 && (sent_inputs & (1 << session_id)) != 0)

active [SENDER_COUNT] proctype sender() {
  byte s = _pid;
  s < sender_count;
  do
  :: d_step { id[s] == 0 && !is_confirmed[s] -> sent_open = true }
  :: d_step { id[s] == 0 && !is_confirmed[s] && sent_open && session != 0 -> id[s] = session }
  :: d_step { id[s] != 0 && !is_confirmed[s] && CAN_SEND -> sent_inputs = sent_inputs | (1 << id[s]) }
  :: d_step { WAS_SENT(id[s]) && session == id[s] && is_used && CAN_ANSWER -> is_confirmed[s] = true }
  :: d_step { WAS_SENT(id[s]) && session != id[s] && !is_confirmed[s] && CAN_ANSWER -> id[s] = 0 }
  :: d_step { CAN_CLOSE -> sent_close = true }
  :: d_step {
       s == sender_count - 1 ->
       stored_id = id[s]; saved_id[s] = id[s]; is_close_stored = is_confirmed[s]; is_close_saved[s] = is_confirmed[s];
       assert(!is_close_stored || stored_count == 1)
     }
  :: d_step {
       s == sender_count - 1 && sender_count < SENDER_COUNT ->
       id[sender_count] = stored_id; saved_id[sender_count] = stored_id;
       is_confirmed[sender_count] = is_close_stored; is_close_saved[sender_count] = is_close_stored;
       sender_count++
     }
  od
}

active proctype receiver() {
  do
  :: d_step { sent_open && session == 0 && session_count < SESSION_COUNT -> session_count++; session = session_count; is_used = false }
  :: d_step { WAS_SENT(session) && !is_used -> is_used = true; applied_count++; assert(applied_count == 1) }
  :: d_step { sent_close || !is_used -> session = 0; is_used = false }
  :: d_step { stored_session = session; is_used_stored = is_used; stored_count = applied_count }
  :: d_step { session = stored_session; is_used = is_used_stored; applied_count = stored_count }
  od
}
