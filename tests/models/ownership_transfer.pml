/* One item on three shards: hints, the directory, read copies, revocation and ownership transfer.
 * It models ItemRouter, ItemOwnership and PermissionSharing in src/memory, and keeps their function names.
 *
 * It checks that there is one owner, that each access sees the last write, that each frame gets its permission, and,
 * as an acceptance cycle, that no message is forwarded forever.
 *
 * Abstractions:
 *   - Channels are FIFO and exactly-once, and commit with the state, so a failover discards only the soft state.
 *   - A shard runs one frame at a time.
 *   - The revocation tree has a fan-out of 1, so that two holders suffice for a revocation to overtake a grant.
 *   - `queue` and `holders` are global, since only the owner uses them and the queue moves with the item.
 * Not modeled: delta modes, payloads, large bodies, eviction, freed items and lost shards. */

/* Mutations: -DMUTATION=<number> breaks one rule. CMakeLists.txt makes a test of each. */
#ifndef MUTATION
#define MUTATION 0
#endif
#define retained_ownership (MUTATION == 1) /* The sender of an item stays its owner. */
#define skipped_invalidation (MUTATION == 2) /* Copies outlive a write. */
#define ignored_pin (MUTATION == 3) /* The queue is served while a frame writes. */
#define repeated_grant (MUTATION == 4) /* A request that a failover repeats is granted twice. */
#define release_before_grant (MUTATION == 5) /* A revocation that overtakes its grant is answered at once. */
#define dropped_queue (MUTATION == 6) /* The queue does not move with the item. */
#define skipped_registration (MUTATION == 7) /* A new owner does not notify the directory. */
#define stale_registration (MUTATION == 8) /* The directory accepts the notice of a former owner. */
#define skipped_parking (MUTATION == 9) /* The directory forwards a message to the same former owner again. */

#ifndef MAX_FRAME_COUNT
#define MAX_FRAME_COUNT 5
#endif
#ifndef MAX_FAILOVER_COUNT
#define MAX_FAILOVER_COUNT 1
#endif

#define SHARD_COUNT 3
#define DIRECTORY 0
#define NO_SHARD 255
#define CAPACITY 6
#define READ 1
#define WRITE 2

/* The fields after the type:
 *   REQUEST     encoded request, min_move_count      NOTICE      move_count
 *   TRANSFER    value, move_count                    GRANT       value
 *   REVOCATION  subordinate or NO_SHARD              RELEASE     none */
mtype = { REQUEST, NOTICE, GRANT, TRANSFER, REVOCATION, RELEASE };
#define ENCODE_REQUEST(requester, permission) ((requester) * 4 + (permission))
#define REQUESTER(request) ((request) / 4)
#define PERMISSION(request) ((request) % 4)

typedef Shard {
  bool is_owned;
  bool is_shared;
  bool awaits_release;
  byte value;
  byte move_count;
  byte revoker = NO_SHARD;
  /* Soft state. */
  byte hint = NO_SHARD;
  byte awaited_permission;
  byte requested_permissions;
  bool is_write_pinned
};

Shard shards[SHARD_COUNT];
chan channels[SHARD_COUNT * SHARD_COUNT] = [CAPACITY] of { mtype, byte, byte };
chan parked_messages = [CAPACITY] of { byte, byte };
chan queue = [CAPACITY] of { byte };
chan holders = [SHARD_COUNT] of { byte };
byte registered_owner = DIRECTORY;
byte last_written_value;
byte frame_count;
byte failover_count;

/* Temporaries of one step. */
hidden byte is_scheduled, remaining_count, head, first_holder, second_holder, parked_request, parked_move_count;
hidden byte message_type, first_field, second_field;

#define SELF shards[shard]
#define CHANNEL(source, destination) channels[(source) * SHARD_COUNT + (destination)]
#define HAS_REMOTE_HOLDERS (len(holders) > 0 || SELF.awaits_release)
#define IS_PERMITTED(permission) ((permission == READ && SELF.is_shared) || (SELF.is_owned && !HAS_REMOTE_HOLDERS))

/* Routing */

inline route_message(request, min_move_count) {
  if
  :: SELF.is_owned -> queue!request; is_scheduled = true
  :: !SELF.is_owned && shard != DIRECTORY -> CHANNEL(shard, DIRECTORY)!REQUEST, request, min_move_count
  :: !SELF.is_owned && shard == DIRECTORY && min_move_count > SELF.move_count && !skipped_parking ->
    parked_messages!request, min_move_count
  :: else -> CHANNEL(shard, registered_owner)!REQUEST, request, SELF.move_count + 1
  fi
}

inline set_hint(target) {
  SELF.hint = (target == shard || target == DIRECTORY || shard == DIRECTORY -> NO_SHARD : target)
}

inline record_owner(owner, new_move_count) {
  SELF.is_owned = (owner == shard);
  SELF.move_count = new_move_count;
  if
  :: shard == DIRECTORY ->
    registered_owner = owner;
    remaining_count = len(parked_messages);
    do
    :: remaining_count > 0 ->
      remaining_count--;
      parked_messages?parked_request, parked_move_count;
      route_message(parked_request, parked_move_count)
    :: else -> break
    od
  :: else -> set_hint(owner)
  fi
}

inline request_permission(permission) {
  if
  :: !permission || (SELF.requested_permissions & permission) ||
     (permission == READ && SELF.is_shared && !SELF.is_owned)
  :: else ->
    SELF.requested_permissions = SELF.requested_permissions | permission;
    if
    :: SELF.hint != NO_SHARD -> CHANNEL(shard, SELF.hint)!REQUEST, ENCODE_REQUEST(shard, permission), 0
    :: else -> route_message(ENCODE_REQUEST(shard, permission), 0)
    fi
  fi
}

/* Coherence */

inline wake_waiters(permission) {
  if
  :: SELF.awaited_permission == permission && IS_PERMITTED(permission) ->
    assert(SELF.value == last_written_value);
    SELF.is_write_pinned = (permission == WRITE);
    SELF.is_shared = SELF.is_shared && permission == READ;
    SELF.awaited_permission = 0
  :: else
  fi
}

inline revoke_holders(child, subordinate) {
  if
  :: child != NO_SHARD && !skipped_invalidation ->
    SELF.awaits_release = true;
    CHANNEL(shard, child)!REVOCATION, subordinate, 0
  :: else
  fi
}

inline grant_permission(receiver) {
  if
  :: holders??[eval(receiver)] && !repeated_grant
  :: else -> holders!receiver; CHANNEL(shard, receiver)!GRANT, SELF.value, 0
  fi
}

inline transfer_ownership(receiver) {
  CHANNEL(shard, receiver)!TRANSFER, SELF.value, SELF.move_count + 1;
  SELF.value = 0;
  record_owner(receiver, SELF.move_count + 1);
  SELF.is_owned = retained_ownership
}

inline serve_queue() {
  do
  :: SELF.is_owned && len(queue) > 0 && !SELF.awaits_release && (!SELF.is_write_pinned || ignored_pin) ->
    queue?<head>;
    if
    :: PERMISSION(head) == WRITE && len(holders) > 0 ->
      holders?first_holder;
      if
      :: len(holders) > 0 -> holders?second_holder
      :: else -> second_holder = NO_SHARD
      fi;
      revoke_holders(first_holder, second_holder)
    :: else ->
      queue?head;
      SELF.is_shared = (PERMISSION(head) == READ);
      if
      :: REQUESTER(head) == shard ->
        SELF.requested_permissions = SELF.requested_permissions & ~PERMISSION(head);
        wake_waiters(PERMISSION(head))
      :: REQUESTER(head) != shard && PERMISSION(head) == WRITE -> transfer_ownership(REQUESTER(head))
      :: else -> grant_permission(REQUESTER(head))
      fi
    fi
  :: else -> break
  od
}

inline serve_holder() {
  wake_waiters(READ);
  if
  :: (SELF.is_shared || release_before_grant) && SELF.revoker != NO_SHARD && !SELF.awaits_release ->
    CHANNEL(shard, SELF.revoker)!RELEASE, 0, 0;
    SELF.revoker = NO_SHARD;
    SELF.is_shared = false;
    SELF.value = 0
  :: else
  fi
}

inline serve_item() {
  is_scheduled = true;
  do
  :: is_scheduled ->
    is_scheduled = false;
    if
    :: SELF.is_owned -> serve_queue()
    :: else -> serve_holder()
    fi;
    request_permission(SELF.awaited_permission)
  :: else -> break
  od;
  assert(shards[0].is_owned + shards[1].is_owned + shards[2].is_owned <= 1)
}

inline receive_transfer(sender) {
  assert(!SELF.is_owned && !SELF.is_shared && SELF.revoker == NO_SHARD);
  SELF.value = first_field;
  /* Rotates the queue, so that the local writer is first. */
  remaining_count = len(queue);
  queue!ENCODE_REQUEST(shard, WRITE);
  do
  :: remaining_count > 0 && dropped_queue -> remaining_count--; queue?head
  :: remaining_count > 0 && !dropped_queue -> remaining_count--; queue?head; queue!head
  :: else -> break
  od;
  SELF.requested_permissions = 0;
  record_owner(shard, second_field);
  if
  :: shard != DIRECTORY && sender != DIRECTORY && !skipped_registration ->
    CHANNEL(shard, DIRECTORY)!NOTICE, second_field, 0
  :: else
  fi
}

inline handle_message(peer) {
  CHANNEL(peer, shard)?message_type, first_field, second_field;
  if
  :: message_type == REQUEST -> route_message(first_field, second_field)
  :: message_type == NOTICE && (first_field > SELF.move_count || stale_registration) -> record_owner(peer, first_field)
  :: message_type == GRANT ->
    assert(!SELF.is_owned && !SELF.is_shared);
    SELF.requested_permissions = SELF.requested_permissions & ~READ;
    SELF.is_shared = true;
    SELF.value = first_field;
    set_hint(peer)
  :: message_type == TRANSFER -> receive_transfer(peer)
  :: message_type == REVOCATION -> SELF.revoker = peer; revoke_holders(first_field, NO_SHARD)
  :: message_type == RELEASE -> SELF.awaits_release = false
  :: else
  fi
}

/* Frames and failovers */

inline start_frame(mode) {
  frame_count++;
  SELF.awaited_permission = mode;
  if
  :: mode == READ || len(queue) == 0 -> wake_waiters(mode)
  :: else
  fi
}

inline commit_write() {
  assert(SELF.is_owned && !HAS_REMOTE_HOLDERS);
  last_written_value++;
  SELF.value = last_written_value;
  SELF.is_write_pinned = false
}

/* The frame runs again on the new primary, and repeats its request. */
inline discard_soft_state() {
  failover_count++;
  SELF.awaited_permission = (SELF.is_write_pinned -> WRITE : SELF.awaited_permission);
  SELF.is_write_pinned = false;
  SELF.requested_permissions = 0;
  SELF.hint = NO_SHARD
}

#define STEP(guard, action) d_step { (guard) -> action; serve_item() }
#define CAN_START_FRAME (frame_count < MAX_FRAME_COUNT && !SELF.awaited_permission && !SELF.is_write_pinned)
#define PEER(offset) ((shard + offset) % SHARD_COUNT)

proctype run_shard(byte shard) {
end:
accept:
  do
  :: STEP(len(CHANNEL(PEER(1), shard)) > 0, handle_message(PEER(1)))
  :: STEP(len(CHANNEL(PEER(2), shard)) > 0, handle_message(PEER(2)))
  :: STEP(CAN_START_FRAME, start_frame(READ))
  :: STEP(CAN_START_FRAME, start_frame(WRITE))
  :: STEP(SELF.is_write_pinned, commit_write())
  :: STEP(failover_count < MAX_FAILOVER_COUNT, discard_soft_state())
  od
}

init {
  atomic {
    shards[DIRECTORY].is_owned = true;
    run run_shard(0);
    run run_shard(1);
    run run_shard(2)
  }
  timeout;
  assert(!shards[0].awaited_permission && !shards[1].awaited_permission && !shards[2].awaited_permission &&
         len(parked_messages) == 0 && len(queue) == 0);
  assert(shards[registered_owner].is_owned)
}
