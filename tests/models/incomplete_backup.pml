/* One recomputable shard with one large record on three sites: a backup that is named before it has the record's value.
 * It models followers.cpp, catch_up.cpp, replica_store.cpp and value_fetcher.cpp in src/replication.
 *
 * Abstractions:
 *   - Membership and suspicion are as in shard_failover.pml.
 *   - A batch replaces the record or leaves it. A copy is the id of its last batch, with or without the value.
 *   - A stream has one copy in flight, which may arrive after its sender has closed the stream.
 * Not modeled: restarts, since the invariant says what each site must hold until it crashes. */

#ifndef MUTATION
#define MUTATION 0
#endif
#define deferred_unshared_value (MUTATION == 1) /* A candidate may lack a value that the old backup lacks too. */
#define forgotten_displaced_value (MUTATION == 2) /* A primary drops a value before the batch that replaces it is saved. */
#define lagging_candidate (MUTATION == 3) /* An incomplete candidate is proposed while the old backup may be ahead. */
#define continued_old_stream (MUTATION == 4) /* The old backup receives batches after that proposal. */
#define promoted_incomplete_backup (MUTATION == 5) /* A backup proposes a failover without the value. */
#define forgetful_predecessor (MUTATION == 6) /* A predecessor drops displaced values when it catches up. */

#ifndef MAX_EPOCH
#define MAX_EPOCH 3
#endif
#ifndef MAX_BATCH_COUNT
#define MAX_BATCH_COUNT 1
#endif

#define SITE_COUNT 3
#define NONE 255
#define NO_COPY 0
#define INITIAL_BATCH 1

typedef Config { byte primary; byte backup; byte predecessor = NONE };
/* `contents` has one bit for the batch and for each earlier one. `version` is the batch that wrote the record. */
typedef Batch { byte contents; byte version };
typedef Stream { byte follower = NONE; bool is_open; byte applied; bool is_complete };
typedef Site {
  byte view = 1;
  byte copy;
  bool has_value;
  bool is_shared;
  byte displaced_versions;
  byte receiver_primary = NONE;
  byte incoming_copy;
  bool incoming_value;
  byte unsaved_batches;
  bool is_candidate_proposed;
  bool has_proposed;
  Config proposal;
  Stream to_backup;
  Stream to_candidate
};

Config configs[MAX_EPOCH + 1];
byte epoch = 1;
Batch batches[INITIAL_BATCH + MAX_BATCH_COUNT + 1];
byte last_batch = INITIAL_BATCH;
Site sites[SITE_COUNT];
byte saved_contents;
hidden byte loop_index;

#define SELF sites[site]
#define CONFIG configs[SELF.view]
#define NEWEST configs[epoch]
#define IS_PRIMARY (CONFIG.primary == site)
#define IS_SUBSET(left, right) (((left) & (right)) == (left))
#define VERSION(id) batches[sites[id].copy].version
#define HOLDS_VERSION(id, number) \
  (id != NONE && ((sites[id].has_value && VERSION(id) == number) || (sites[id].displaced_versions & (1 << number))))

/* Both replicas hold every saved batch. The primary has the value, and so has the backup or its predecessor. */
inline check_replicas() {
  assert(IS_SUBSET(saved_contents, batches[sites[NEWEST.primary].copy].contents));
  assert(IS_SUBSET(saved_contents, batches[sites[NEWEST.backup].copy].contents));
  assert(sites[NEWEST.primary].has_value);
  assert(sites[NEWEST.backup].has_value || HOLDS_VERSION(NEWEST.predecessor, VERSION(NEWEST.backup)))
}
#define STEP(guard, action) d_step { (guard) -> action; check_replicas() }

/* Membership */

#define CAN_PROPOSE (epoch < MAX_EPOCH && SELF.view == epoch && !SELF.has_proposed)

inline set_config(target, new_primary, new_backup, new_predecessor) {
  target.primary = new_primary;
  target.backup = new_backup;
  target.predecessor = new_predecessor
}

inline propose_replicas(proposed_backup, proposed_predecessor) {
  SELF.has_proposed = true;
  set_config(SELF.proposal, site, proposed_backup, proposed_predecessor)
}

inline start_epoch(source) {
  set_config(configs[epoch + 1], source.primary, source.backup, source.predecessor);
  epoch++;
  for (loop_index : 0 .. SITE_COUNT - 1) {
    sites[loop_index].has_proposed = false;
    set_config(sites[loop_index].proposal, 0, 0, NONE)
  }
}

/* The primary */

inline reset_stream(stream, new_follower) {
  stream.follower = new_follower;
  stream.is_open = false;
  stream.applied = NO_COPY;
  stream.is_complete = false
}

inline handle_view_change(new_view) {
  SELF.view = new_view;
  if
  :: SELF.receiver_primary != CONFIG.primary -> SELF.receiver_primary = NONE; SELF.incoming_copy = NO_COPY
  :: else
  fi;
  if
  :: !IS_PRIMARY -> reset_stream(SELF.to_backup, NONE); SELF.unsaved_batches = 0
  :: IS_PRIMARY && SELF.to_candidate.follower == CONFIG.backup ->
    SELF.to_backup.follower = CONFIG.backup;
    SELF.to_backup.is_open = SELF.to_candidate.is_open;
    SELF.to_backup.applied = SELF.to_candidate.applied;
    SELF.to_backup.is_complete = SELF.to_candidate.is_complete
  :: IS_PRIMARY && SELF.to_candidate.follower != CONFIG.backup && SELF.to_backup.follower != CONFIG.backup ->
    reset_stream(SELF.to_backup, CONFIG.backup)
  :: else
  fi;
  reset_stream(SELF.to_candidate, NONE);
  SELF.is_candidate_proposed = false
}

inline displace_value(id) {
  sites[id].displaced_versions = sites[id].displaced_versions | (sites[id].has_value << VERSION(id))
}

inline cut_batch(replaces_record) {
  last_batch++;
  batches[last_batch].contents = batches[SELF.copy].contents | (1 << last_batch);
  batches[last_batch].version = (replaces_record -> last_batch : VERSION(site));
  if
  :: replaces_record && !forgotten_displaced_value -> displace_value(site)
  :: else
  fi;
  SELF.is_shared = SELF.is_shared && !replaces_record;
  SELF.copy = last_batch;
  SELF.unsaved_batches = SELF.unsaved_batches | (1 << last_batch)
}

#define RELEASABLE_BATCHES \
  (SELF.unsaved_batches & batches[SELF.to_backup.applied].contents & \
   (SELF.is_candidate_proposed -> batches[SELF.to_candidate.applied].contents : 255))

inline release_saved_batches() {
  for (loop_index : INITIAL_BATCH .. last_batch) {
    if
    :: RELEASABLE_BATCHES & (1 << loop_index) ->
      saved_contents = saved_contents | batches[loop_index].contents;
      SELF.unsaved_batches = SELF.unsaved_batches ^ (1 << loop_index);
      SELF.displaced_versions = SELF.displaced_versions & (SELF.unsaved_batches | (1 << batches[loop_index].version));
      SELF.is_shared = SELF.is_shared || (CONFIG.predecessor == NONE && VERSION(site) == batches[loop_index].version)
    :: else
    fi
  }
}

#define CAN_PROPOSE_COMPLETE(stream) \
  (CAN_PROPOSE && stream.is_complete && IS_SUBSET(saved_contents, batches[stream.applied].contents))
#define CAN_PROPOSE_INCOMPLETE \
  (CAN_PROPOSE && !SELF.to_candidate.is_complete && SELF.to_candidate.applied != NO_COPY && \
   (SELF.to_candidate.applied == SELF.copy || \
    (lagging_candidate && IS_SUBSET(saved_contents, batches[SELF.to_candidate.applied].contents))))

inline propose_incomplete_candidate() {
  SELF.is_candidate_proposed = true;
  propose_replicas(SELF.to_candidate.follower, CONFIG.backup);
  if
  :: !continued_old_stream -> reset_stream(SELF.to_backup, NONE)
  :: else
  fi
}

/* Streams */

#define FOLLOWER(stream) sites[stream.follower]
#define IS_OPEN(stream) (stream.is_open && FOLLOWER(stream).receiver_primary == site)
#define CAN_SEND(stream) \
  (stream.follower != NONE && FOLLOWER(stream).incoming_copy == NO_COPY && \
   (IS_OPEN(stream) || FOLLOWER(stream).view == SELF.view))
#define CAN_ACKNOWLEDGE(stream) (IS_OPEN(stream) && FOLLOWER(stream).incoming_copy == NO_COPY)
#define CAN_DEFER \
  (!SELF.to_candidate.is_open && CONFIG.predecessor == NONE && (SELF.is_shared || deferred_unshared_value))
/* Within one stream, a value stays missing only until it is sent or replaced. */
#define STAYS_MISSING(stream) \
  (IS_OPEN(stream) && !FOLLOWER(stream).has_value && VERSION(stream.follower) == VERSION(site))

inline send_copy(stream, includes_value) {
  stream.is_open = true;
  FOLLOWER(stream).receiver_primary = site;
  FOLLOWER(stream).incoming_copy = SELF.copy;
  FOLLOWER(stream).incoming_value = includes_value
}

inline receive_copy() {
  if
  :: CONFIG.predecessor == site && !forgetful_predecessor -> displace_value(site)
  :: else -> SELF.displaced_versions = 0
  fi;
  SELF.has_value = SELF.incoming_value || (SELF.has_value && VERSION(site) == batches[SELF.incoming_copy].version);
  SELF.copy = SELF.incoming_copy;
  SELF.is_shared = true;
  SELF.incoming_copy = NO_COPY;
  SELF.incoming_value = false
}

inline acknowledge_copy(stream) {
  stream.applied = FOLLOWER(stream).copy;
  stream.is_complete = FOLLOWER(stream).has_value
}

proctype run_site(byte site) {
end:
  do
  :: STEP(SELF.view < epoch, handle_view_change(epoch))
  :: STEP(SELF.view + 1 < epoch, handle_view_change(SELF.view + 1))
  :: STEP(SELF.has_proposed, start_epoch(SELF.proposal))
  :: STEP(SELF.has_proposed, start_epoch(NEWEST)) /* The view refuses the replicas, and only advances the epoch. */
  :: STEP(IS_PRIMARY && last_batch < INITIAL_BATCH + MAX_BATCH_COUNT, cut_batch(true))
  :: STEP(IS_PRIMARY && last_batch < INITIAL_BATCH + MAX_BATCH_COUNT, cut_batch(false))
  :: STEP(RELEASABLE_BATCHES, release_saved_batches())
  :: STEP(IS_PRIMARY && SELF.to_candidate.follower == NONE, SELF.to_candidate.follower = 3 - site - CONFIG.backup)
  :: STEP(CAN_SEND(SELF.to_backup), send_copy(SELF.to_backup, true))
  :: STEP(CAN_SEND(SELF.to_backup) && STAYS_MISSING(SELF.to_backup), send_copy(SELF.to_backup, false))
  :: STEP(CAN_SEND(SELF.to_candidate), send_copy(SELF.to_candidate, true))
  :: STEP(CAN_SEND(SELF.to_candidate) && (STAYS_MISSING(SELF.to_candidate) || CAN_DEFER),
          send_copy(SELF.to_candidate, false))
  :: STEP(SELF.incoming_copy != NO_COPY, receive_copy())
  :: STEP(CAN_ACKNOWLEDGE(SELF.to_backup), acknowledge_copy(SELF.to_backup))
  :: STEP(CAN_ACKNOWLEDGE(SELF.to_candidate), acknowledge_copy(SELF.to_candidate))
  :: STEP(CAN_PROPOSE_INCOMPLETE, propose_incomplete_candidate())
  :: STEP(CAN_PROPOSE_COMPLETE(SELF.to_candidate),
          SELF.is_candidate_proposed = true; propose_replicas(SELF.to_candidate.follower, NONE))
  :: STEP(CAN_PROPOSE_COMPLETE(SELF.to_backup) && CONFIG.predecessor != NONE, propose_replicas(CONFIG.backup, NONE))
  :: STEP(CONFIG.backup == site && !SELF.has_value && HOLDS_VERSION(CONFIG.predecessor, VERSION(site)),
          SELF.has_value = true)
  :: STEP(CAN_PROPOSE && CONFIG.backup == site && (SELF.has_value || promoted_incomplete_backup),
          propose_replicas(CONFIG.primary, NONE))
  od
}

init {
  byte number;
  atomic {
    configs[1].backup = 1;
    saved_contents = 1 << INITIAL_BATCH;
    batches[INITIAL_BATCH].contents = saved_contents;
    batches[INITIAL_BATCH].version = INITIAL_BATCH;
    sites[0].to_backup.follower = 1;
    for (number : 0 .. SITE_COUNT - 1) {
      sites[number].copy = (number < 2 -> INITIAL_BATCH : NO_COPY);
      sites[number].has_value = number < 2;
      sites[number].is_shared = number < 2;
      run run_site(number)
    }
  }
}
