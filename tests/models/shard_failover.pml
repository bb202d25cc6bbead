/* One durable shard on three sites: batches, failover, replacement of the backup, and recovery after restarts.
 * It models primary.cpp, followers.cpp, replica.cpp and recovery.cpp in src/replication, from epoch 1 on.
 *
 * Abstractions:
 *   - Membership is a sequence of configurations that changes by compare-and-swap. Sites learn of it late.
 *   - Any process may be suspected at any time, so a graceful swap is a special case of a failover.
 *   - A copy is the id of its last batch. A follower receives the primary's newest copy in one step.
 *   - Receipts and disk reports arrive at once, but their effects (a save, a reconfiguration) have any delay.
 * Not modeled: epoch 0, recomputable shards, the deletion of surplus copies, and `neap recover`. */

/* Mutations: -DMUTATION=<number> breaks one rule. CMakeLists.txt makes a test of each. */
#ifndef MUTATION
#define MUTATION 0
#endif
#define ignored_epoch (MUTATION == 1) /* A reconfiguration of an old epoch is applied. */
#define early_acknowledgement (MUTATION == 2) /* A primary does not wait for its backup. */
#define unsynced_acknowledgement (MUTATION == 3) /* A follower does not wait for its fsync. */
#define unsynced_primary (MUTATION == 4) /* A primary does not wait for its fsync. */
#define ignored_candidate (MUTATION == 5) /* A primary does not wait for a required candidate. */
#define incomplete_candidate (MUTATION == 6) /* A candidate is proposed before it holds every saved batch. */
#define accepted_old_primary (MUTATION == 7) /* A follower opens a stream of another epoch. */
#define trusted_old_disk (MUTATION == 8) /* A shard recovers from one disk. */
#define ignored_position_epoch (MUTATION == 9) /* Copies are compared by their sequence numbers alone. */

#ifndef MAX_EPOCH
#define MAX_EPOCH 3
#endif
#ifndef MAX_BATCH_COUNT
#define MAX_BATCH_COUNT 1
#endif
#ifndef MAX_RESTART_COUNT
#define MAX_RESTART_COUNT 1
#endif

#define SITE_COUNT 3
#define PROCESS_COUNT (SITE_COUNT * (MAX_RESTART_COUNT + 1))
#define NONE 255
#define NO_COPY 0
#define INITIAL_BATCH 1
/* An old disk can hold a batch that an earlier epoch never saved. Its sequence number exceeds all others. */
#define ABANDONED_BATCH (INITIAL_BATCH + MAX_BATCH_COUNT + 1)

mtype = { CATCHING_UP, REQUIRED, PROPOSED };

typedef Config { byte primary; byte backup };
typedef Proposal { byte expected_epoch; byte primary; byte backup };
/* `contents` has one bit for the batch and for each of its predecessors. */
typedef Batch { byte contents; byte cut_epoch; byte sequence };
typedef Stream { byte follower = NONE; byte received; byte held };
typedef Site {
  byte process; /* site + SITE_COUNT * incarnation */
  byte view = 1;
  byte memory;
  byte disk;
  short closed_by; /* One bit for each process. */
  byte receiver_primary = NONE;
  byte unsaved_batches;
  byte saved_batch;
  mtype candidate_state = CATCHING_UP;
  Stream to_backup;
  Stream to_candidate
};

Config configs[MAX_EPOCH + 1];
byte epoch = 1;
Proposal proposals[PROCESS_COUNT]; /* A proposal outlives its process. */
Batch batches[ABANDONED_BATCH + 1];
byte last_batch = INITIAL_BATCH;
Site sites[SITE_COUNT];
byte restart_count;
byte damaged_site = NONE;
byte saved_contents;
hidden byte loop_index, partner; /* Temporaries of one step. */

#define SELF sites[site]
#define CONFIG configs[SELF.view]
#define SITE_OF(id) ((id) % SITE_COUNT)
#define IS_PRIMARY (CONFIG.primary == SELF.process)
#define IS_SUBSET(left, right) (((left) & (right)) == (left))
#define INCLUDES(copy, batch) IS_SUBSET(batches[batch].contents, batches[copy].contents)
#define POSITION(copy) ((ignored_position_epoch -> 0 : batches[copy].cut_epoch * 16) + batches[copy].sequence)

/* The invariants: both replicas of the newest configuration hold every saved batch, in memory and on disk. */
#define IS_COMPLETE(copy) IS_SUBSET(saved_contents, batches[copy].contents)
inline check_replica(id) {
  assert(sites[SITE_OF(id)].process != id || IS_COMPLETE(sites[SITE_OF(id)].memory));
  assert(SITE_OF(id) == damaged_site || IS_COMPLETE(sites[SITE_OF(id)].disk))
}
#define STEP(guard, action) \
  d_step { (guard) -> action; check_replica(configs[epoch].primary); check_replica(configs[epoch].backup) }

/* Membership */

#define CAN_PROPOSE \
  (epoch < MAX_EPOCH && proposals[SELF.process].expected_epoch != SELF.view && (SELF.view == epoch || ignored_epoch))

inline set_proposal(id, new_epoch, new_primary, new_backup) {
  proposals[id].expected_epoch = new_epoch;
  proposals[id].primary = new_primary;
  proposals[id].backup = new_backup
}

inline propose_replicas(proposed_backup) {
  if
  :: CAN_PROPOSE -> set_proposal(SELF.process, SELF.view, SELF.process, proposed_backup)
  :: else
  fi
}

/* The compare-and-swap: a new epoch invalidates all other proposals. */
inline start_epoch(source) {
  configs[epoch + 1].primary = source.primary;
  configs[epoch + 1].backup = source.backup;
  epoch++;
  for (loop_index : 0 .. PROCESS_COUNT - 1) { set_proposal(loop_index, 0, 0, 0) }
}

/* The primary */

inline reset_stream(stream, new_follower) {
  stream.follower = new_follower;
  stream.received = NO_COPY;
  stream.held = NO_COPY
}

inline replace_candidate(candidate) {
  reset_stream(SELF.to_candidate, candidate);
  SELF.candidate_state = CATCHING_UP
}

inline end_primary_role() {
  reset_stream(SELF.to_backup, NONE);
  replace_candidate(NONE);
  SELF.unsaved_batches = 0;
  SELF.saved_batch = NO_COPY
}

inline handle_view_change(new_view) {
  SELF.view = new_view;
  SELF.receiver_primary = (SELF.receiver_primary == CONFIG.primary -> CONFIG.primary : NONE);
  SELF.closed_by = (IS_PRIMARY || CONFIG.backup == SELF.process -> 0 : SELF.closed_by);
  if
  :: !IS_PRIMARY -> end_primary_role()
  :: IS_PRIMARY && SELF.to_candidate.follower == CONFIG.backup ->
    SELF.to_backup.follower = CONFIG.backup;
    SELF.to_backup.received = SELF.to_candidate.received;
    SELF.to_backup.held = SELF.to_candidate.held
  :: IS_PRIMARY && SELF.to_candidate.follower != CONFIG.backup && SELF.to_backup.follower != CONFIG.backup ->
    reset_stream(SELF.to_backup, CONFIG.backup)
  :: else
  fi;
  replace_candidate(NONE)
}

inline cut_batch() {
  last_batch++;
  batches[last_batch].contents = batches[SELF.memory].contents | (1 << last_batch);
  batches[last_batch].cut_epoch = SELF.view;
  batches[last_batch].sequence = batches[SELF.memory].sequence + 1;
  SELF.memory = last_batch;
  SELF.unsaved_batches = SELF.unsaved_batches | (1 << last_batch)
}

#define CONTENTS_UNLESS(is_ignored, copy) ((is_ignored) -> 255 : batches[copy].contents)
#define RELEASABLE_BATCHES \
  (SELF.unsaved_batches & CONTENTS_UNLESS(unsynced_primary, SELF.disk) & \
   CONTENTS_UNLESS(early_acknowledgement, SELF.to_backup.held) & \
   CONTENTS_UNLESS(SELF.candidate_state == CATCHING_UP || ignored_candidate, SELF.to_candidate.held))

inline release_saved_batches() {
  for (loop_index : INITIAL_BATCH .. last_batch) {
    if
    :: RELEASABLE_BATCHES & (1 << loop_index) ->
      /* The saved batches form one history. */
      assert(IS_COMPLETE(loop_index) || IS_SUBSET(batches[loop_index].contents, saved_contents));
      saved_contents = saved_contents | batches[loop_index].contents;
      SELF.unsaved_batches = SELF.unsaved_batches ^ (1 << loop_index);
      SELF.saved_batch = loop_index
    :: else
    fi
  }
}

#define PEER(offset) sites[(site + offset) % SITE_COUNT].process
#define CAN_SELECT(id) \
  (IS_PRIMARY && SELF.view < MAX_EPOCH && SELF.candidate_state != PROPOSED && id != CONFIG.backup && \
   id != SELF.to_candidate.follower)
#define IS_CANDIDATE_COMPLETE (INCLUDES(SELF.to_candidate.held, SELF.saved_batch) || incomplete_candidate)

inline propose_candidate() {
  SELF.candidate_state = PROPOSED;
  propose_replicas(SELF.to_candidate.follower)
}

/* The follower of one of this site's streams */

#define FOLLOWER(stream) sites[SITE_OF(stream.follower)]
#define IS_OPEN(stream) (stream.received != NO_COPY && FOLLOWER(stream).receiver_primary == SELF.process)
#define CAN_RECEIVE(stream) \
  (FOLLOWER(stream).process == stream.follower && stream.received != SELF.memory && \
   (IS_OPEN(stream) || FOLLOWER(stream).view == SELF.view || accepted_old_primary))
#define CAN_ACKNOWLEDGE(stream) \
  (FOLLOWER(stream).process == stream.follower && IS_OPEN(stream) && stream.held != stream.received && \
   (FOLLOWER(stream).disk == stream.received || unsynced_acknowledgement))

inline receive_copy(stream) {
  FOLLOWER(stream).receiver_primary = SELF.process;
  FOLLOWER(stream).memory = SELF.memory;
  stream.received = SELF.memory
}

/* Restarts and recovery */

#define CAN_RESTART (restart_count < MAX_RESTART_COUNT)

inline restart_site() {
  restart_count++;
  end_primary_role();
  SELF.process = SELF.process + SITE_COUNT;
  SELF.memory = SELF.disk;
  SELF.receiver_primary = NONE;
  SELF.view = epoch /* The first view of a process is the one that admits it. */
}

inline close_and_restart() {
  SELF.disk = SELF.memory;
  SELF.closed_by = SELF.closed_by | (1 << SELF.process);
  restart_site()
}

inline restart_with_disk(copy) {
  damaged_site = site;
  SELF.disk = copy;
  SELF.closed_by = 0;
  restart_site()
}

#define WAS_PRIMARY (SITE_OF(CONFIG.primary) == site)
#define PREDECESSOR (WAS_PRIMARY -> CONFIG.primary : CONFIG.backup)
#define PARTNER (WAS_PRIMARY -> CONFIG.backup : CONFIG.primary)
#define PARTNER_SITE sites[SITE_OF(PARTNER)]
#define HAS_NEWER_DISK \
  (PARTNER_SITE.process != PARTNER && PARTNER_SITE.view == SELF.view && \
   POSITION(SELF.memory) + WAS_PRIMARY > POSITION(PARTNER_SITE.memory))
#define CAN_RECOVER \
  (SITE_OF(PREDECESSOR) == site && PREDECESSOR != SELF.process && SELF.memory != NO_COPY && \
   ((SELF.closed_by & (1 << PREDECESSOR)) || HAS_NEWER_DISK || trusted_old_disk))

proctype run_site(byte site) {
end:
  do
  :: STEP(SELF.view < epoch, handle_view_change(epoch))
  :: STEP(SELF.view + 1 < epoch, handle_view_change(SELF.view + 1))
  :: STEP(SELF.disk != SELF.memory, SELF.disk = SELF.memory)
  :: STEP(IS_PRIMARY && last_batch < INITIAL_BATCH + MAX_BATCH_COUNT, cut_batch())
  :: STEP(CAN_RECEIVE(SELF.to_backup), receive_copy(SELF.to_backup))
  :: STEP(CAN_RECEIVE(SELF.to_candidate), receive_copy(SELF.to_candidate))
  :: STEP(CAN_ACKNOWLEDGE(SELF.to_backup), SELF.to_backup.held = SELF.to_backup.received)
  :: STEP(CAN_ACKNOWLEDGE(SELF.to_candidate), SELF.to_candidate.held = SELF.to_candidate.received)
  :: STEP(RELEASABLE_BATCHES, release_saved_batches())
  :: STEP(CAN_SELECT(PEER(1)), replace_candidate(PEER(1)))
  :: STEP(CAN_SELECT(PEER(2)), replace_candidate(PEER(2)))
  :: STEP(SELF.candidate_state == CATCHING_UP && SELF.to_candidate.held != NO_COPY, SELF.candidate_state = REQUIRED)
  :: STEP(SELF.candidate_state == REQUIRED && IS_CANDIDATE_COMPLETE, propose_candidate())
  :: STEP(CAN_PROPOSE && CONFIG.backup == SELF.process, propose_replicas(CONFIG.primary))
  :: STEP(CAN_PROPOSE && CAN_RECOVER, partner = PARTNER; propose_replicas(partner))
  :: STEP(CAN_RESTART, restart_site())
  :: STEP(CAN_RESTART, close_and_restart())
  :: STEP(CAN_RESTART && damaged_site == NONE && SELF.disk > NO_COPY, restart_with_disk(NO_COPY))
  :: STEP(CAN_RESTART && damaged_site == NONE && SELF.disk > INITIAL_BATCH, restart_with_disk(INITIAL_BATCH))
  :: STEP(CAN_RESTART && damaged_site == NONE, restart_with_disk(ABANDONED_BATCH))
  od
}

proctype apply_proposals(byte proposer) {
end:
  do
  :: STEP(proposals[proposer].expected_epoch > 0, start_epoch(proposals[proposer]))
  /* The view refuses the replicas, and only advances the epoch. */
  :: STEP(proposals[proposer].expected_epoch > 0, start_epoch(configs[epoch]))
  od
}

init {
  byte number;
  atomic {
    configs[1].backup = 1;
    saved_contents = 1 << INITIAL_BATCH;
    batches[INITIAL_BATCH].contents = saved_contents;
    batches[INITIAL_BATCH].cut_epoch = 1;
    batches[ABANDONED_BATCH].contents = 1 << ABANDONED_BATCH;
    batches[ABANDONED_BATCH].sequence = MAX_BATCH_COUNT + 1;
    sites[0].to_backup.follower = 1;
    for (number : 0 .. SITE_COUNT - 1) {
      sites[number].process = number;
      sites[number].disk = (number < 2 -> INITIAL_BATCH : NO_COPY);
      sites[number].memory = sites[number].disk;
      run run_site(number)
    }
    for (number : 0 .. PROCESS_COUNT - 1) { run apply_proposals(number) }
  }
}
