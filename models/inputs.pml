/*
 * Numbered inputs (S12). One client sends inputs through one gateway after another to an actor whose host crashes.
 * The network holds any transmission for any time, also those of abandoned gateways, and may repeat it.
 * An answer reaches the client at once or never, and only on the connection that caused it.
 *
 * DURABLE                     the sessions are written with the state, and answers wait for that write
 * MUTATE_NO_SESSION_ID        an input fits any session of its stream
 * MUTATE_GAP                  the host applies any higher sequence
 * MUTATE_OPEN_RESETS          a repeated open sets the session's sequence back
 * MUTATE_REPEAT_AFTER_END     the client sends inputs that are in doubt to a new session
 * MUTATE_CONFIRM_BEFORE_WRITE a durable actor answers before its write
 */
#ifndef INPUT_COUNT
#define INPUT_COUNT 3
#endif
#ifndef CRASH_COUNT
#define CRASH_COUNT 1
#endif
#define SESSION_COUNT (CRASH_COUNT + 1)
#define INPUT_BIT(session, sequence) (1 << ((session - 1) * INPUT_COUNT + sequence - 1))

/* The transmissions that have ever been sent. Epochs are left out, because no host reads them. */
int sent_inputs;
byte sent_opens;

/* The client. */
byte client_session, first_unconfirmed = 1, first_unsent = 1, confirmed;

/* The activation, and its last write. A state has one bit for each input. */
byte session, last_sequence, state, session_count, crash_count;
byte stored_session, stored_sequence, stored_state;

/* The inputs that any activation has handled. */
byte handled;

#if defined(DURABLE) && !defined(MUTATE_CONFIRM_BEFORE_WRITE)
#define CAN_ANSWER (stored_session == session && stored_sequence == last_sequence)
#else
#define CAN_ANSWER true
#endif

#ifdef MUTATE_NO_SESSION_ID
#define FITS(id) (session != 0)
#else
#define FITS(id) (session == id)
#endif

#ifdef MUTATE_GAP
#define IS_NEXT(sequence) (sequence > last_sequence)
#else
#define IS_NEXT(sequence) (sequence == last_sequence + 1)
#endif

inline receive_open(first) {
  if
  :: session == 0 -> session_count++; session = session_count; last_sequence = first - 1
#ifdef MUTATE_OPEN_RESETS
  :: else -> last_sequence = first - 1
#else
  :: else -> last_sequence = (first - 1 > last_sequence -> first - 1 : last_sequence)
#endif
  fi
}

inline apply_input(sequence) {
#ifdef DURABLE
  assert(state < (1 << sequence));
#else
  assert(handled < (1 << sequence));
#endif
  last_sequence = sequence;
  state = state | (1 << sequence);
  handled = handled | (1 << sequence)
}

active proctype system() {
  byte id, sequence;
  do
  /* The client sends an open, or an unconfirmed input, on some connection. */
  :: d_step { client_session == 0 && first_unconfirmed <= INPUT_COUNT -> sent_opens = sent_opens | (1 << first_unconfirmed) }
  :: atomic {
       client_session != 0 && first_unconfirmed <= INPUT_COUNT ->
       select (sequence : first_unconfirmed .. INPUT_COUNT);
       if
       :: sequence <= first_unsent ->
          sent_inputs = sent_inputs | INPUT_BIT(client_session, sequence);
          first_unsent = (sequence == first_unsent -> sequence + 1 : first_unsent)
       :: else
       fi;
       sequence = 0
     }

  /* The host gets any transmission. */
  :: atomic {
       select (sequence : 1 .. INPUT_COUNT);
       select (id : 1 .. SESSION_COUNT);
       if
       :: sent_opens & (1 << sequence) -> receive_open(sequence)
       :: (sent_inputs & INPUT_BIT(id, sequence)) && FITS(id) && IS_NEXT(sequence) -> apply_input(sequence)
       :: true
       fi;
       id = 0; sequence = 0
     }

  /* The client gets an answer to what it has sent last. */
  :: d_step {
       client_session == 0 && (sent_opens & (1 << first_unconfirmed)) && session != 0 && last_sequence >= first_unconfirmed - 1 && CAN_ANSWER ->
       client_session = session
     }
  :: d_step {
       client_session != 0 && first_unconfirmed < first_unsent && FITS(client_session) && first_unconfirmed <= last_sequence && CAN_ANSWER ->
       assert(state & (1 << first_unconfirmed));
       confirmed = confirmed | (1 << first_unconfirmed);
       first_unconfirmed++
     }
  :: d_step {
       client_session != 0 && !FITS(client_session) && CAN_ANSWER ->
#ifdef DURABLE
       assert(false); /* A durable actor's input is never unknown. */
#endif
#ifndef MUTATE_REPEAT_AFTER_END
       first_unconfirmed = first_unsent;
#endif
       first_unsent = first_unconfirmed;
       client_session = 0
     }

#ifdef DURABLE
  :: d_step { stored_session = session; stored_sequence = last_sequence; stored_state = state }
#endif
  :: d_step {
       crash_count < CRASH_COUNT ->
       crash_count++;
       session = stored_session; last_sequence = stored_sequence; state = stored_state;
#ifdef DURABLE
       assert((state & confirmed) == confirmed)
#endif
     }
  od
}
