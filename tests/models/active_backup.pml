/* Active backups: confirmation, failover and swap for one shard on three sites. It is the protocol of
 * src/execution/lineage/confirmation.h.
 *
 * The shard runs a chain of tasks, and logs each with its origin (the site that ran it) and its digest. A site with a
 * copy of the log repeats the tasks on its own outputs. One computation on any site may be wrong. Checked:
 *   - A record is erased, and its effects enter a checkpoint or the output, only after two sites have given its digest
 *     and those of all earlier tasks.
 *   - So no copy's confirmed state, no checkpoint and no output is wrong.
 *   - A run that has no further step has published its output.
 *
 * Abstractions:
 *   - A configuration changes in one step, to replicas that hold every saved batch. shard_failover.pml and
 *     incomplete_backup.pml check that. A former replica keeps its copy, and may become the backup again.
 *   - A value and its digest are one bit, which says whether it is wrong. A wrong input gives a wrong output.
 *   - The other shards compute the output from the last task's token, and have confirmed their own tasks at once.
 *   - The arbitration of a mismatch takes one step and is right. It rolls back, or else the task is repeated again.
 *   - One confirmation is in flight, for one record. The code sends the end of the confirmed prefix, which is all that
 *     the primary uses here. A confirmation belongs to the stream of one primary, and may arrive in a later attempt.
 *   - A task is retried only on the backup, and any site other than its origin may audit it.
 * Not modeled: flow control, the loss of both replicas, and errors in the daemon's sums and routing of tokens, which
 * daemon_error_test injects. */

#ifndef MUTATION
#define MUTATION 0
#endif
#define erased_when_saved (MUTATION == 1) /* A saved record is erased without a confirmation. */
#define self_confirmation (MUTATION == 2) /* After a swap or a retry, the origin's repetition counts. */
#define confirmation_by_index (MUTATION == 3) /* A confirmation counts for a later record with the same index. */
#define unconfirmed_predecessor (MUTATION == 4) /* Only the last record of a generation must be confirmed. */
#define kept_mismatched_output (MUTATION == 5) /* A follower keeps an output whose digest differs. */
#define kept_stale_output (MUTATION == 6) /* A follower keeps the output of a record that a failover has replaced. */
#define flushed_at_swap (MUTATION == 7) /* A planned move replaces the log by the primary's outputs. */
#define inherited_log_trusted (MUTATION == 8) /* A new primary counts the records that it inherits as confirmed. */
#define unconfirmed_checkpoint (MUTATION == 9) /* A part is stored once its cut is saved. */
#define unconfirmed_output (MUTATION == 10) /* A shard is passive once its last task is saved. */
#define cut_across_failover (MUTATION == 11) /* A new primary's confirmations complete its predecessor's cut. */
#define no_third_site (MUTATION == 12) /* Only replicas repeat a task, even one that was retried on the backup. */
#define retry_as_inherited (MUTATION == 13) /* A follower relies on a replay for a task that it has retried. */
#define stale_confirmation (MUTATION == 14) /* A confirmation outlasts the primary on whose replay it relies. */

#ifndef MAX_CHANGE_COUNT
#define MAX_CHANGE_COUNT 1
#endif
#ifndef TASK_COUNT
#define TASK_COUNT 2
#endif
#ifndef MAX_CUT_COUNT
#define MAX_CUT_COUNT 1
#endif

#define SITE_COUNT 3
#define LAST_INDEX (TASK_COUNT - 1)
#define MAX_TERM (MAX_CHANGE_COUNT + 2)

/* A term ends with each change of the configuration and each rollback. A term and an index identify a record. */
typedef Record { byte term; byte origin; bool is_retry; bool digest };
typedef Site {
  Record records[TASK_COUNT];
  byte erased_count;
  byte logged_count;
  byte computed_count;
  /* values[n] is the state after n tasks. It exists from erased_count to computed_count. */
  bool values[TASK_COUNT + 1];
  bool is_confirmed[TASK_COUNT]
};
typedef Snapshot { bool exists; byte task_count; bool value; byte terms[TASK_COUNT] };

Site sites[SITE_COUNT];
byte primary = 0;
byte backup = 1;
byte term = 1;
byte change_count;
byte cut_count;
bool has_error_occurred;
bool is_published;
byte confirmed_term; /* Of the confirmation in flight, or 0. */
byte confirmed_index;
Snapshot cut;
Snapshot checkpoint;
/* For the checks only: whether a site other than its origin has given the record's digest. */
bool has_two_witnesses[(MAX_TERM + 1) * TASK_COUNT];
hidden byte loop_index;
hidden byte site_index;
hidden byte result;
bool is_origin_blamed; /* Only within a step. */

#define SELF sites[site]
#define PRIMARY sites[primary]
#define HAS_TWO_WITNESSES(record_term, index) has_two_witnesses[(record_term) * TASK_COUNT + (index)]
#define HAS_PRIMARY_RECORD(id, index) (sites[id].records[index].term == PRIMARY.records[index].term)
#define HOLDS_PREFIX(id, count) (count == 0 || (sites[id].logged_count >= count && HAS_PRIMARY_RECORD(id, count - 1)))
#define IS_SAVED(count) HOLDS_PREFIX(backup, (count))
#define IS_CURRENT(id) \
  (sites[id].logged_count == PRIMARY.logged_count && sites[id].erased_count == PRIMARY.erased_count && \
   HOLDS_PREFIX(id, PRIMARY.logged_count))

inline check_copies() {
  for (site_index : 0 .. SITE_COUNT - 1) {
    assert(!sites[site_index].values[sites[site_index].erased_count]);
    for (loop_index : 0 .. TASK_COUNT - 1) {
      assert(loop_index >= sites[site_index].erased_count ||
             HAS_TWO_WITNESSES(sites[site_index].records[loop_index].term, loop_index))
    }
  }
}
#define STEP(guard, action) d_step { (!is_published && (guard)) -> action; check_copies(); skip }

inline check_snapshot(snapshot) {
  assert(!snapshot.value);
  for (loop_index : 0 .. TASK_COUNT - 1) {
    assert(loop_index >= snapshot.task_count || HAS_TWO_WITNESSES(snapshot.terms[loop_index], loop_index))
  }
}

inline take_snapshot(snapshot) {
  snapshot.exists = true;
  snapshot.task_count = PRIMARY.logged_count;
  snapshot.value = PRIMARY.values[PRIMARY.logged_count];
  for (loop_index : 0 .. TASK_COUNT - 1) {
    snapshot.terms[loop_index] = PRIMARY.records[loop_index].term
  }
}

inline clear_snapshot(snapshot) {
  snapshot.exists = false;
  snapshot.task_count = 0;
  snapshot.value = false;
  for (loop_index : 0 .. TASK_COUNT - 1) {
    snapshot.terms[loop_index] = 0
  }
}

/* Computations */

inline compute_result(input, is_wrong) {
  result = input || is_wrong;
  has_error_occurred = has_error_occurred || is_wrong
}

#define HAS_REPLAYED (PRIMARY.computed_count == PRIMARY.logged_count)
#define CAN_RUN_TASK (HAS_REPLAYED && PRIMARY.logged_count < TASK_COUNT)

/* On a site other than the primary, this is a retry. */
inline run_task(is_wrong) {
  compute_result(PRIMARY.values[PRIMARY.logged_count], is_wrong);
  PRIMARY.records[PRIMARY.logged_count].term = term;
  PRIMARY.records[PRIMARY.logged_count].origin = site;
  PRIMARY.records[PRIMARY.logged_count].is_retry = site != primary;
  PRIMARY.records[PRIMARY.logged_count].digest = result;
  PRIMARY.logged_count++;
  PRIMARY.computed_count++;
  PRIMARY.values[PRIMARY.logged_count] = result
}

/* Compares `result` with a record in the copy of `holder`. */
#define COMPARED sites[holder].records[position]
/* The origin has logged the task as an earlier primary, so the present one repeats it before it takes confirmations. */
#define IS_INHERITED (COMPARED.origin != primary && (!COMPARED.is_retry || retry_as_inherited))
inline compare_digest(holder, position, is_sent) {
  if
  :: result != COMPARED.digest -> is_origin_blamed = COMPARED.digest
  :: else ->
    HAS_TWO_WITNESSES(COMPARED.term, position) = HAS_TWO_WITNESSES(COMPARED.term, position) || site != COMPARED.origin;
    if
    :: is_sent && (site != COMPARED.origin || IS_INHERITED || self_confirmation) ->
      confirmed_term = COMPARED.term; confirmed_index = position
    :: else
    fi
  fi
}

#define CAN_REPEAT_TASK (SELF.computed_count < SELF.logged_count && (confirmed_term == 0 || site == primary))

/* On the primary, this is the replay after a failover or a swap, which confirms nothing by itself. */
inline repeat_task(is_wrong) {
  compute_result(SELF.values[SELF.computed_count], is_wrong);
  compare_digest(site, SELF.computed_count, (site != primary));
  if
  :: result == SELF.records[SELF.computed_count].digest || kept_mismatched_output ->
    SELF.computed_count++;
    SELF.values[SELF.computed_count] = result
  :: else
  fi
}

#define CAN_AUDIT_TASK(index) \
  (index >= PRIMARY.erased_count && index < PRIMARY.computed_count && !PRIMARY.is_confirmed[index] && \
   site != PRIMARY.records[index].origin && confirmed_term == 0 && \
   (!no_third_site || site == backup))

/* The primary sends the task's inputs. A wrong audit would be outvoted, and so have no effect. */
inline audit_task(index) {
  compute_result(PRIMARY.values[index], false);
  compare_digest(primary, index, true)
}

/* Confirmation */

inline receive_confirmation() {
  if
  :: confirmed_index < PRIMARY.logged_count && confirmed_index >= PRIMARY.erased_count &&
     (PRIMARY.records[confirmed_index].term == confirmed_term || confirmation_by_index) ->
    PRIMARY.is_confirmed[confirmed_index] = true
  :: else
  fi;
  confirmed_term = 0;
  confirmed_index = 0
}

#define IS_ERASABLE(index) (PRIMARY.is_confirmed[index] || (erased_when_saved && IS_SAVED(index + 1)))
#define CAN_ERASE_RECORD (PRIMARY.erased_count < PRIMARY.computed_count && IS_ERASABLE(PRIMARY.erased_count))

inline erase_records(count) {
  do
  :: PRIMARY.erased_count < count ->
    PRIMARY.is_confirmed[PRIMARY.erased_count] = false;
    PRIMARY.erased_count++
  :: else -> break
  od;
  skip
}

/* Replication */

/* The follower supplies the bodies of the confirmed state itself if it has computed them, and else receives them. */
inline receive_batch() {
  for (loop_index : 0 .. TASK_COUNT - 1) {
    if
    :: !HAS_PRIMARY_RECORD(site, loop_index) && SELF.computed_count > loop_index &&
       !(kept_stale_output && loop_index < PRIMARY.logged_count) ->
      SELF.computed_count = loop_index
    :: else
    fi;
    SELF.records[loop_index].term = PRIMARY.records[loop_index].term;
    SELF.records[loop_index].origin = PRIMARY.records[loop_index].origin;
    SELF.records[loop_index].is_retry = PRIMARY.records[loop_index].is_retry;
    SELF.records[loop_index].digest = PRIMARY.records[loop_index].digest
  }
  if
  :: SELF.computed_count < PRIMARY.erased_count || SELF.erased_count > PRIMARY.erased_count ->
    SELF.computed_count = PRIMARY.erased_count;
    SELF.values[PRIMARY.erased_count] = PRIMARY.values[PRIMARY.erased_count]
  :: else
  fi;
  SELF.logged_count = PRIMARY.logged_count;
  SELF.erased_count = PRIMARY.erased_count;
  for (loop_index : 0 .. TASK_COUNT) {
    SELF.values[loop_index] = SELF.values[loop_index] && loop_index <= SELF.computed_count
  }
}

#define CAN_CHANGE_CONFIGURATION (change_count < MAX_CHANGE_COUNT)

inline start_term() {
  term++;
  change_count++
}

/* The old primary stays the backup, and either is current or loses its unsaved records with its next batch. It repeats
 * its whole log, unless it keeps its outputs. */
inline promote_backup(keeps_outputs) {
  start_term();
  PRIMARY.computed_count = (keeps_outputs -> PRIMARY.computed_count : PRIMARY.erased_count);
  if
  :: !stale_confirmation -> confirmed_term = 0; confirmed_index = 0
  :: else
  fi;
  for (loop_index : 0 .. TASK_COUNT - 1) {
    PRIMARY.is_confirmed[loop_index] = false;
    sites[backup].is_confirmed[loop_index] =
      inherited_log_trusted && loop_index >= sites[backup].erased_count && loop_index < sites[backup].logged_count
  }
  if
  :: !cut_across_failover -> clear_snapshot(cut)
  :: else
  fi;
  site_index = primary;
  primary = backup;
  backup = site_index
}

/* Checkpoints and the output */

#define IS_CUT_STORABLE \
  (cut.exists && (PRIMARY.erased_count >= cut.task_count || (unconfirmed_checkpoint && IS_SAVED(cut.task_count))))

inline store_checkpoint() {
  check_snapshot(cut);
  checkpoint.task_count = cut.task_count;
  checkpoint.value = cut.value;
  for (loop_index : 0 .. TASK_COUNT - 1) {
    checkpoint.terms[loop_index] = (loop_index < cut.task_count -> cut.terms[loop_index] : 0)
  }
  clear_snapshot(cut)
}

inline roll_back() {
  term++;
  is_origin_blamed = false;
  clear_snapshot(cut);
  for (site_index : 0 .. SITE_COUNT - 1) {
    sites[site_index].erased_count = checkpoint.task_count;
    sites[site_index].logged_count = checkpoint.task_count;
    sites[site_index].computed_count = checkpoint.task_count;
    for (loop_index : 0 .. TASK_COUNT - 1) {
      sites[site_index].records[loop_index].term = checkpoint.terms[loop_index];
      sites[site_index].records[loop_index].origin = 0;
      sites[site_index].records[loop_index].is_retry = false;
      sites[site_index].records[loop_index].digest = false;
      sites[site_index].is_confirmed[loop_index] = false;
      sites[site_index].values[loop_index + 1] = loop_index + 1 == checkpoint.task_count && checkpoint.value
    }
  }
}

inline apply_verdict() {
  if
  :: is_origin_blamed -> roll_back()
  :: else
  fi
}

#define IS_REPLICA (site == primary || site == backup)

proctype run_site(byte site) {
end:
  do
  :: STEP(IS_REPLICA && CAN_RUN_TASK, run_task(false))
  :: STEP(IS_REPLICA && CAN_RUN_TASK && !has_error_occurred, run_task(true))
  :: STEP(IS_REPLICA && CAN_REPEAT_TASK, repeat_task(false); apply_verdict())
  :: STEP(IS_REPLICA && CAN_REPEAT_TASK && !has_error_occurred, repeat_task(true); apply_verdict())
  :: STEP(CAN_AUDIT_TASK(0), audit_task(0); apply_verdict())
  :: STEP(CAN_AUDIT_TASK(LAST_INDEX), audit_task(LAST_INDEX); apply_verdict())
  :: STEP(site == backup && !IS_CURRENT(site), receive_batch())
  :: STEP(CAN_CHANGE_CONFIGURATION && !IS_REPLICA, receive_batch(); start_term(); backup = site)
  od
}

proctype run_shard() {
end:
  do
  :: STEP(confirmed_term != 0 && HAS_REPLAYED, receive_confirmation())
  :: STEP(CAN_ERASE_RECORD, result = PRIMARY.erased_count + 1; erase_records(result))
  :: STEP(unconfirmed_predecessor && PRIMARY.is_confirmed[LAST_INDEX] && HAS_REPLAYED, erase_records(TASK_COUNT))
  :: STEP(CAN_CHANGE_CONFIGURATION, promote_backup(false))
  :: STEP(CAN_CHANGE_CONFIGURATION, promote_backup(true))
  :: STEP(CAN_CHANGE_CONFIGURATION && flushed_at_swap && HAS_REPLAYED,
          erase_records(PRIMARY.logged_count); promote_backup(true))
  :: STEP(cut_count < MAX_CUT_COUNT && HAS_REPLAYED && PRIMARY.logged_count > 0, cut_count++; take_snapshot(cut))
  :: STEP(IS_CUT_STORABLE, store_checkpoint())
  :: STEP(IS_SAVED(TASK_COUNT) && HAS_REPLAYED && (PRIMARY.erased_count == TASK_COUNT || unconfirmed_output),
          take_snapshot(cut); check_snapshot(cut); is_published = true)
  :: timeout -> assert(is_published); break
  od
}

init {
  byte number;
  atomic {
    for (number : 0 .. SITE_COUNT - 1) {
      run run_site(number)
    }
    run run_shard()
  }
}
