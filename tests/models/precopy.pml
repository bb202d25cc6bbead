/* One anchor moves while its tasks rewrite its body. It models src/repetition/precopy.cpp and remote_group.cpp, and the
 * naming of a body in src/replication/body_pusher.cpp and preview_buffer.cpp.
 *
 * Abstractions:
 *   - A body is a number. Task n turns body n - 1 into body n, and its digest is n.
 *   - Each message of the group is a flag, which may be delivered at any later time, or never.
 *   - The channel's message is never lost, and is sent again whole after a gap.
 * Not modeled: failovers, which end the group and drop the prepared body as a timeout and an expiry do. */

#ifndef MUTATION
#define MUTATION 0
#endif
#define stale_handover (MUTATION == 1) /* The handover names the last body that the receiver has reported. */
#define unchecked_digest (MUTATION == 2) /* The receiver keeps an output that differs from its digest. */
#define unheld_anchor (MUTATION == 3) /* A task runs during the handover, and the message still names the body. */
#define ignored_gap (MUTATION == 4) /* A receiver that lacks the named body delivers the message. */

#define TASK_COUNT 3
#define NONE 255
#define WRONG 254

/* The sender. */
byte body = 0;
byte reported_body = NONE;
bool is_held, has_failed, is_handed_over, is_sent, names_body;
/* In flight. `task_sent[0]` is the first body. */
bool task_sent[TASK_COUNT + 1];
byte handover_id = NONE;
bool receipt_sent;
/* The receiver. */
byte outputs[TASK_COUNT + 1] = NONE;
bool has_ended, has_miscomputed;
byte prepared_body = NONE;

active proctype sender() {
  task_sent[0] = true;
  do
  :: atomic { (!is_held || unheld_anchor) && body < TASK_COUNT -> body++; task_sent[body] = !is_held }
  :: atomic { body > 0 && outputs[body - 1] != NONE -> reported_body = body - 1 }
  :: atomic { !is_held ->
       is_held = true;
       handover_id = (stale_handover && reported_body != NONE -> reported_body : body) }
  :: atomic { !has_failed && !is_handed_over -> has_failed = true }
  :: atomic { receipt_sent && !has_failed && !is_handed_over -> is_handed_over = true }
  :: atomic { is_held && (has_failed || is_handed_over) -> names_body = is_handed_over; is_sent = true; break }
  od
}

active proctype receiver() {
  byte task = 0;
  do
  :: atomic { !has_ended && task <= TASK_COUNT && task_sent[task] ->
       if
       :: outputs[task] = (task > 0 && outputs[task - 1] == WRONG -> WRONG : task)
       :: task > 0 && !has_miscomputed -> has_miscomputed = true; outputs[task] = WRONG
       fi;
       if
       :: outputs[task] != task && !unchecked_digest -> outputs[task] = NONE; has_ended = true
       :: else
       fi;
       task++ }
  :: atomic { !has_ended && handover_id != NONE && outputs[handover_id] != NONE ->
       prepared_body = outputs[handover_id]; receipt_sent = true; has_ended = true }
  :: atomic { prepared_body != NONE -> prepared_body = NONE }
  :: atomic { is_sent && names_body && prepared_body == NONE && !ignored_gap -> names_body = false }
  :: atomic { is_sent && (!names_body || prepared_body != NONE || ignored_gap) ->
       assert(!names_body || prepared_body == body); break }
  od
}
