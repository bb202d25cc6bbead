#include "memory/transaction.h"

#include <fmt/core.h>

#include "base/injected_defect.h"
#include "memory/value_checksum.h"
#include "neap/detail/array_signature.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

/// Much longer than a transfer of ownership takes on a healthy cluster.
constexpr Duration kMinPinTimeout = 500ms;
/// A commit may wait for as long as its task has run, up to this, before it risks the task's work.
constexpr Duration kMaxCommitGraceTime = 5s;
constexpr uint32_t kMaxDoublingCount = 20;
/// A deadlock lasts until a timeout, so a frame risks one only if pinning its history has failed this often.
constexpr uint32_t kMinStaleCountForUnorderedWaits = 3;
constexpr Duration kUnorderedWaitTimePerStaleRun = 2ms;
constexpr uint64_t kMaxUncontendedMoveCount = 2;

Permission get_permission(const abi::Access& access) {
  if (is_accumulation(access.mode) || (is_delta(access.mode) && !is_shared_item(access.item))) {
    return access.mode;
  }
  // Depths order range writes only within one program, so those of a named item are applied by its owner.
  return is_delta(access.mode) || is_write(access.mode) ? Permission::kWrite : Permission::kRead;
}

abi::Access get_access(const ItemDelta& delta) {
  return {delta.item, delta.mode, delta.offset, static_cast<uint32_t>(delta.offset + delta.data.size())};
}

ByteRange get_range(const abi::Access& access) { return {access.begin, access.end}; }

bool is_named_read(const abi::Access& access) { return access.item.kind == ItemKind::kNamed && !is_write(access.mode); }

bool has_valid_directory(const ItemId& id) {
  if (!is_shared_item(id)) {
    return id.directory_shard > kCatalogShardCount;
  }
  const Uid uid{id.high, id.low};
  // Only the catalog's bodies are named items with an index.
  return (id.kind != ItemKind::kNamed || id.index == 0) &&
         id.directory_shard == get_catalog_shard(id.kind == ItemKind::kNamed ? uid : derive_uid(uid, id.index));
}

/// A private item and a small input have the checksum of their value in their version. The chunks of a larger input
/// have been verified against its version or its digest.
uint64_t get_expected_checksum(const Item& item) {
  const bool is_small_input = item.id.kind == ItemKind::kInput && !item.identity &&
                              item.body.size() <= kMaxSmallBodyBytes && item.body.size() == item.state.value.size;
  return !is_shared_item(item.id) || is_small_input ? item.state.value.version.low
                                                    : compute_item_checksum(item.id, item.body);
}

Item* find_readable_item(const ProgramMemory& memory, const ItemId& id) {
  Item* item = (is_shared_item(id) ? memory.shared_items : memory.private_items).find_item(id);
  if (item == nullptr || item->is_write_pinned || item->has_unpacking_failed) {
    return nullptr;
  }
  const ItemState& state = item->state;
  const bool is_permitted = state.shared_permission ? state.shared_permission == Permission::kRead : state.is_owned;
  return is_permitted && !item->body.empty() && !state.value.is_manifest ? item : nullptr;
}

}  // namespace

std::optional<std::vector<ItemSnapshot>> predict_snapshots(const ProgramMemory& memory,
                                                           std::span<const abi::Access> accesses) {
  std::vector<ItemSnapshot> snapshots;
  for (const abi::Access& access : accesses) {
    if (is_delta(access.mode)) {
      continue;
    }
    const Item* item = find_readable_item(memory, access.item);
    if (item == nullptr) {
      return std::nullopt;
    }
    snapshots.push_back({access, true, item->body});
  }
  std::ranges::sort(snapshots, {}, [](const ItemSnapshot& snapshot) {
    return std::tuple(is_named_read(snapshot.access), is_write(snapshot.access.mode), snapshot.access);
  });
  SnapshotBodies bodies;
  for (ItemSnapshot& snapshot : snapshots) {
    bodies.omit_repeated_body(snapshot);
  }
  return snapshots;
}

Transaction::Transaction(const ProgramMemory& memory, const Accessor& accessor,
                         absl::AnyInvocable<void(Status)> on_finished, ConflictHistory history)
    : memory_(memory), accessor_(accessor), on_finished_(std::move(on_finished)), history_(std::move(history)) {}

Transaction::~Transaction() {
  if (awaited_item_ != nullptr) {
    get_space(awaited_item_->id).remove_waiter(*awaited_item_, *this);
  }
  release_prefetched_items();
}

ItemSpace& Transaction::get_space(const ItemId& id) const {
  return is_shared_item(id) ? memory_.shared_items : memory_.private_items;
}

bool Transaction::needs_pin(const Step& step) const {
  return step.is_from_history || phase_ == Phase::kCommit || get_permission(step.access) != Permission::kRead ||
         (phase_ == Phase::kUndeclared && history_.stale_count > 0 && is_named_read(step.access));
}

abi::Access Transaction::get_mobility_access(const Step& step) const {
  const abi::Access& access = step.access;
  return access.mode == AccessMode::kWrite && (step.is_from_history || observed_versions_.contains(access.item))
             ? abi::Access{access.item, AccessMode::kCommutativeWrite}
             : access;
}

Mobility Transaction::get_mobility(const Step& step) const {
  return get_mobility_ ? get_mobility_(get_mobility_access(step)) : Mobility::kNone;
}

Transaction::Status Transaction::acquire_declared(std::span<const abi::Access> accesses) {
  for (const abi::Access& access : accesses) {
    if (is_delta(access.mode)) {
      if (!check_handle(access)) {
        return Status::kFailed;
      }
      ItemSpace& space = get_space(access.item);
      if (Item& item = space.get_item(access.item); !item.state.is_owned) {
        space.request_permission(item, get_permission(access), get_mobility({access}));
      }
      continue;
    }
    steps_.push_back({access});
    if (is_named_read(access)) {
      declared_named_reads_.push_back(access);
    }
    if (access.mode == AccessMode::kAwait) {
      required_ids_.insert(access.item);
    }
  }
  std::ranges::sort(declared_named_reads_);
  // Two writers deadlock at their commits if each has a read pin on what the other writes. Reservations exclude that.
  const bool reserves_all = history_.timeout_count > 0 && std::ranges::any_of(history_.accesses, [](const auto& entry) {
                              return entry.first.kind == ItemKind::kNamed && is_write(entry.second.mode);
                            });
  for (const auto& [id, access] : history_.accesses) {
    steps_.push_back({.access = reserves_all ? abi::Access{id, AccessMode::kWrite} : access, .is_from_history = true});
  }
  return start_phase(Phase::kDeclared);
}

Transaction::Status Transaction::acquire_undeclared(const abi::Access& access) {
  steps_ = {{access}};
  return start_phase(Phase::kUndeclared);
}

Transaction::Status Transaction::commit_result(const TaskResult& result) {
  result_ = &result;
  read_timer_.cancel();
  steps_.clear();
  for (const ItemWrite& write : result.writes) {
    if (!write.is_created) {
      steps_.push_back({{write.item, AccessMode::kWrite}});
    }
  }
  for (const ItemDelta& delta : result.deltas) {
    if (steps_.empty() || steps_.back().access.item != delta.item) {
      // What the task has seen of a named item stays current until its delta applies only at the owner.
      const bool needs_ownership = observed_versions_.contains(delta.item) || pins_.find_pin(delta.item) != nullptr;
      const AccessMode mode = is_shared_item(delta.item) && needs_ownership ? AccessMode::kWrite : delta.mode;
      steps_.push_back({.access = {delta.item, mode}, .is_pinned_last = !is_shared_item(delta.item)});
    }
  }
  changes_named_item_ =
      std::ranges::any_of(steps_, [](const Step& step) { return step.access.item.kind == ItemKind::kNamed; });
  add_deferred_read_steps();
  if (std::ranges::none_of(steps_, [](const Step& step) { return step.access.item.kind == ItemKind::kNamed; })) {
    pins_.release_read_pins();  // In the serial order, such a task stands at its last access.
  }
  return start_phase(Phase::kCommit);
}

void Transaction::add_deferred_read_steps() {
  if (deferred_reads_.empty()) {
    return;
  }
  absl::flat_hash_set<ItemId> read_ids;
  for (const DeferredRead& read : deferred_reads_) {
    read_ids.insert(read.snapshot.access.item);
  }
  absl::flat_hash_set<ItemId> changed_ids;
  for (Step& step : steps_) {
    if (read_ids.contains(step.access.item)) {
      step.access = {step.access.item, AccessMode::kWrite};  // Only an owner can both read and apply a delta.
      changed_ids.insert(step.access.item);
    }
  }
  for (const DeferredRead& read : deferred_reads_) {
    // The commit of a named item is stale anyway unless the copies of the other named items are still here.
    if (const abi::Access& access = read.snapshot.access;
        !changed_ids.contains(access.item) && !(changes_named_item_ && is_named_read(access))) {
      steps_.push_back({.access = {access.item, AccessMode::kRead, access.begin, access.end},
                        .is_pinned_last = !is_shared_item(access.item)});
    }
  }
}

Transaction::Status Transaction::start_phase(Phase phase) {
  phase_ = phase;
  next_step_ = 0;
  if (!std::ranges::all_of(steps_, [this](const Step& step) { return check_handle(step.access); })) {
    return Status::kFailed;
  }
  if (changes_named_item_ && !observed_versions_.are_current()) {
    return Status::kStale;
  }
  if (phase == Phase::kCommit && !pins_.has_named_pin() && !has_all_commutative_pins()) {
    pins_.release_pins();
    if (try_all_steps()) {
      return apply_result();
    }
  }
  // The pins come last and in order, so this phase waits only for items above all the pins that it has taken.
  std::ranges::sort(steps_, {},
                    [this](const Step& step) { return std::tuple(needs_pin(step), step.is_pinned_last, step.access); });
  const Status status = advance();
  if (status == Status::kWaiting) {
    prefetch_items();
  }
  return status;
}

bool Transaction::has_all_commutative_pins() const {
  auto writes = result_->writes | std::views::filter([](const ItemWrite& write) {
                  return write.mode == AccessMode::kCommutativeWrite && !write.is_created;
                });
  return !writes.empty() &&
         std::ranges::all_of(writes, [this](const ItemWrite& write) { return pins_.find_pin(write.item) != nullptr; });
}

void Transaction::prefetch_items() {
  for (const Step& step : std::span(steps_).subspan(next_step_ + 1)) {
    const abi::Access& access = step.access;
    ItemSpace& space = get_space(access.item);
    Item& item = space.get_item(access.item);
    if (access.item.kind == ItemKind::kElement) {
      ++item.observer_count;
      prefetched_items_.push_back(&item);
    }
    if (pins_.find_pin(access.item) == nullptr &&
        !space.try_permission(item, get_permission(access), get_range(access))) {
      space.request_permission(item, get_permission(access), get_mobility(step));
    }
  }
}

void Transaction::release_prefetched_items() {
  for (Item* item : std::exchange(prefetched_items_, {})) {
    memory_.private_items.remove_observer(*item);
  }
}

bool Transaction::try_all_steps() {
  return std::ranges::all_of(steps_, [this](const Step& step) {
    ItemSpace& space = get_space(step.access.item);
    return space.try_permission(space.get_item(step.access.item), get_permission(step.access), get_range(step.access));
  });
}

Transaction::Status Transaction::advance() {
  while (next_step_ < steps_.size()) {
    const ItemId& id = steps_[next_step_].access.item;
    Item& item = get_space(id).get_item(id);
    if (!try_step(item)) {
      return Status::kWaiting;
    }
    if (const Status status = perform_step(&item); status != Status::kDone) {
      return status;
    }
  }
  release_prefetched_items();
  if (phase_ == Phase::kCommit) {
    pins_.release_pins();
    return apply_result();
  }
  return Status::kDone;
}

bool Transaction::try_step(Item& item) {
  const Step& step = steps_[next_step_];
  ItemSpace& space = get_space(item.id);
  Item::Wait wait{this, get_permission(step.access), step.access.mode == AccessMode::kAwait, get_range(step.access)};
  if (const PinSet::Pin* pin = pins_.find_pin(item.id); pin != nullptr) {
    const bool is_change = wait.permission != Permission::kRead;
    if (pin->permission != Permission::kRead || (is_change && pin->is_reservation && phase_ != Phase::kCommit)) {
      return true;
    }
    if (is_change) {
      wait.is_upgrade = pin->is_reservation;
      pins_.release_pin(item.id);
    }
  }
  const bool needs_new_pin = needs_pin(step) && !wait.is_upgrade && pins_.find_pin(item.id) == nullptr;
  const bool is_usable = needs_new_pin ? space.try_pinnable_permission(item, wait.permission, wait.range)
                                       : space.try_permission(item, wait.permission, wait.range);
  if (is_usable && (!wait.needs_existence || item.state.value.exists)) {
    pin_step(item);
    return true;
  }
  start_wait_timer(step.access);
  wait.needs_next_copy = needs_new_pin && wait.permission == Permission::kRead && item.state.is_revoked;
  wait.mobility = wait.is_upgrade ? Mobility::kNone : get_mobility(step);
  awaited_item_ = &item;
  space.add_waiter(item, wait);
  return false;
}

void Transaction::start_wait_timer(const abi::Access& access) {
  if (pins_.empty()) {
    return;
  }
  if (phase_ != Phase::kUndeclared || !is_concurrent_access(access) || pins_.is_wait_ordered(access.item)) {
    start_pin_timer(wait_timer_, compute_wait_timeout(), &Transaction::handle_wait_timeout);
  } else if (history_.stale_count < kMinStaleCountForUnorderedWaits) {
    pins_.release_pins();
  } else {
    // Such a wait is often a deadlock that stalls other frames and clients, so its timeout grows only linearly.
    wait_timer_.start(kUnorderedWaitTimePerStaleRun * history_.stale_count, [this] { pins_.release_pins(); });
  }
}

void Transaction::pin_step(Item& item) {
  const Step& step = steps_[next_step_];
  if (!needs_pin(step) || pins_.find_pin(item.id) != nullptr) {
    return;
  }
  const Permission permission = get_permission(step.access);
  const bool is_reservation =
      permission == Permission::kWrite && item.id.kind == ItemKind::kNamed && phase_ != Phase::kCommit;
  pins_.add_pin({&get_space(item.id), &item, is_reservation ? Permission::kRead : permission, is_reservation});
}

void Transaction::handle_permission(Item* item) {
  awaited_item_ = nullptr;
  wait_timer_.cancel();
  Status status = Status::kDone;
  if (std::exchange(must_repeat_steps_, false)) {
    next_step_ = 0;
  } else {
    if (item != nullptr) {
      pin_step(*item);
    }
    status = perform_step(item);
  }
  if (status == Status::kDone) {
    status = advance();
  }
  if (status != Status::kWaiting) {
    on_finished_(status);
  }
}

void Transaction::handle_referral(ShardId home) {
  awaited_item_ = nullptr;
  home_ = home;
  on_finished_(Status::kReferred);
}

Transaction::Status Transaction::perform_step(Item* item) {
  const auto& [access, is_from_history, is_pinned_last] = steps_[next_step_++];
  if (is_from_history) {
    return Status::kDone;
  }
  if (item == nullptr) {
    fail_access(access.item, "accesses", "which has been freed");
    return classify_failure();
  }
  if (phase_ == Phase::kCommit) {
    return Status::kDone;
  }
  // The task itself asks for an awaited item with kRead.
  if ((!item->state.value.exists && required_ids_.contains(access.item)) ||
      (phase_ == Phase::kUndeclared && access.item.kind != ItemKind::kInput && !observed_versions_.are_current())) {
    return Status::kStale;
  }
  has_read_named_item_ |= access.item.kind == ItemKind::kNamed;
  const bool is_prefetch = is_named_read(access) && phase_ == Phase::kDeclared;  // See read_named_items().
  return check_value(*item, "accesses") && (is_prefetch || observe_item(*item, access)) ? Status::kDone
                                                                                        : classify_failure();
}

bool Transaction::observe_item(Item& item, const abi::Access& access) {
  if (!is_write(access.mode) && !check_depth(item, access)) {
    return false;
  }
  snapshots_.push_back(LocalAccess::make_snapshot(item, access));
  NEAP_DEFECT_FALSIFIES("wrong_snapshot", snapshots_.back().body);
  if (memory_.has_item_checksums && is_whole_snapshot(snapshots_.back())) {
    snapshot_checksum_ += get_expected_checksum(item);
  }
  if (is_write(access.mode)) {
    seen_versions_.try_emplace(access.item, get_version(item));
  } else if (phase_ == Phase::kUndeclared && has_concurrent_view() && needs_marks(item.id)) {
    deferred_reads_.push_back({snapshots_.back(), get_version(item)});
  } else {
    record_access(item, access);
  }
  if (is_concurrent_access(access)) {
    observed_versions_.add_item(get_space(access.item), item, access);
  }
  return true;
}

std::vector<ItemSnapshot> Transaction::take_snapshots() {
  worker_wait_start_time_.reset();
  if (phase_ == Phase::kDeclared) {
    task_start_time_ = get_loop().get_time();
    read_named_items();
    if (history_.stale_count > 0) {
      start_pin_timer(read_timer_, std::max(kMinPinTimeout, 2 * history_.max_run_time),
                      &Transaction::handle_read_timeout);
    }
  }
  for (ItemSnapshot& snapshot : snapshots_) {
    snapshot_bodies_.omit_repeated_body(snapshot);
  }
  return std::exchange(snapshots_, {});
}

void Transaction::read_named_items() {
  for (const abi::Access& access : declared_named_reads_) {
    Item* item = memory_.shared_items.find_item(access.item);
    if (item != nullptr && item->state.value.exists && !item->state.value.is_manifest &&
        memory_.shared_items.try_permission(*item, Permission::kRead, get_range(access))) {
      observe_item(*item, access);  // After a race, the task's own request fails.
    }
  }
}

Duration Transaction::compute_wait_timeout() const {
  Duration timeout = memory_.shared_items.get_platform().dilate_time(kMinPinTimeout) *
                     (int64_t{1} << std::min(history_.timeout_count, kMaxDoublingCount));
  if (phase_ == Phase::kCommit && task_start_time_) {
    timeout = std::max(timeout, std::min(get_loop().get_time() - *task_start_time_, kMaxCommitGraceTime));
  }
  // The jitter lets one of the frames in a deadlock keep its pins.
  return timeout + Duration(accessor_.frame_tag % static_cast<uint64_t>(timeout.count()));
}

void Transaction::start_pin_timer(Timer& timer, Duration timeout, void (Transaction::*handler)()) {
  timer.start(timeout, [this, &timer, handler] {
    if (pins_.is_contended()) {
      (this->*handler)();
    } else {
      start_pin_timer(timer, kMinPinTimeout, handler);
    }
  });
}

void Transaction::record_pin_timeout() {
  ++history_.timeout_count;
  pins_.release_pins();
  Platform& platform = memory_.shared_items.get_platform();
  platform.trace.add_count("pin_timeout_count");
  platform.reach_fault_point("pin.timed_out");
}

bool Transaction::expire_pins() {
  const TimePoint now = get_loop().get_time();
  worker_wait_start_time_ = worker_wait_start_time_.value_or(now);
  if (now - *worker_wait_start_time_ < compute_wait_timeout() || !pins_.is_contended()) {
    return false;
  }
  record_pin_timeout();
  return true;
}

void Transaction::handle_wait_timeout() {
  record_pin_timeout();
  must_repeat_steps_ = next_step_ > 0;
  if (phase_ == Phase::kDeclared) {
    snapshots_.clear();
    snapshot_checksum_ = 0;
    seen_versions_.clear();
    observed_versions_.clear();
  }
}

void Transaction::handle_read_timeout() {
  pins_.release_read_pins();
  start_pin_timer(read_timer_, kMinPinTimeout, &Transaction::handle_read_timeout);
}

ConflictHistory Transaction::take_history() {
  ++history_.stale_count;
  if (task_start_time_) {
    history_.max_run_time = std::max(history_.max_run_time, get_loop().get_time() - *task_start_time_);
  }
  observed_versions_.add_to_history(history_);
  for (const abi::Access& access : declared_named_reads_) {
    history_.add_access(access);
  }
  for (const Step& step : steps_) {
    history_.add_access(step.access);
  }
  return std::exchange(history_, {});
}

bool Transaction::offer_read(const ItemId& id, size_t max_bytes, std::vector<ItemSnapshot>& items) {
  Item* item = find_readable_item(memory_, id);
  // A fused call that polls a named item would never see it change.
  if (item == nullptr || item->body.size() > max_bytes ||
      (id.kind == ItemKind::kNamed && !item->state.value.is_sealed)) {
    return false;
  }
  offered_versions_.emplace_back(id, get_version(*item));
  items.push_back({{id}, true, item->body});
  return true;
}

bool Transaction::offer_write(const ItemId& id, std::vector<ItemSnapshot>& items) {
  ItemSpace& space = memory_.private_items;
  if (!space.is_owned(id) || pins_.find_pin(id) != nullptr) {
    return false;
  }
  Item& item = space.get_item(id);
  if (item.is_freed || !item.waits.empty() || !space.try_pinnable_permission(item, Permission::kWrite, {})) {
    return false;
  }
  pins_.add_pin({&space, &item, Permission::kWrite});
  observe_item(item, {id, AccessMode::kWrite});
  items.push_back(std::move(snapshots_.back()));
  snapshots_.pop_back();
  return true;
}

void Transaction::select_writer(const ItemWrite& write, uint32_t FusedAnchor::*depth_offset) {
  if (result_->has_keyed_fusion()) {
    accessor_.depth = frame_depth_ + result_->fusion.anchors.at(&write - result_->writes.data()).*depth_offset;
  }
}

void Transaction::select_call(const CallOrigin& origin) {
  if (result_->is_fused()) {
    accessor_.depth = frame_depth_ + origin.depth_offset;
    accessor_.microthread = origin.microthread;
  }
}

abi::Access Transaction::select_read(const FusedRead& read) {
  select_call(read.origin);
  return {offered_versions_.at(read.item_index).first, AccessMode::kRead, read.begin, read.end};
}

Transaction::Status Transaction::check_fused_reads() {
  for (const FusedRead& read : result_->fusion.reads) {
    const abi::Access access = select_read(read);
    const Item* item = find_readable_item(memory_, access.item);
    if (item == nullptr || get_version(*item) != offered_versions_[read.item_index].second) {
      return Status::kStale;
    }
    if (!check_depth(*item, access)) {
      return Status::kFailed;
    }
  }
  return Status::kDone;
}

Transaction::Status Transaction::check_deferred_reads() {
  for (const DeferredRead& read : deferred_reads_) {
    const abi::Access& access = read.snapshot.access;
    ItemSpace& space = get_space(access.item);
    Item& item = space.get_item(access.item);
    if (!space.try_permission(item, Permission::kRead, get_range(access)) ||
        !read.is_repeatable(item, memory_.program_tag)) {
      return Status::kStale;
    }
    if (!check_depth(item, access)) {
      return classify_failure();
    }
  }
  return Status::kDone;
}

Transaction::Status Transaction::apply_result() {
  if (commit_condition_ && !commit_condition_()) {
    return Status::kStale;
  }
  if (on_commit_) {
    on_commit_();
  }
  if (const Status status = check_fused_reads(); status != Status::kDone) {
    return status;
  }
  if (changes_named_item_ && !observed_versions_.are_current()) {
    return Status::kStale;
  }
  for (const ItemWrite& write : result_->writes) {
    const auto seen = seen_versions_.find(write.item);
    if (seen != seen_versions_.end() && seen->second != get_version(get_space(write.item).get_item(write.item))) {
      return Status::kStale;
    }
  }
  if (const Status status = check_deferred_reads(); status != Status::kDone) {
    return status;
  }
  if (!std::ranges::all_of(result_->writes, [this](const ItemWrite& write) { return check_write(write); }) ||
      !std::ranges::all_of(result_->deltas, [this](const ItemDelta& delta) { return check_delta(delta); })) {
    return Status::kFailed;
  }
  for (const DeferredRead& read : deferred_reads_) {
    const abi::Access& access = read.snapshot.access;
    record_access(get_space(access.item).get_item(access.item), access);
  }
  for (const ItemWrite& write : result_->writes) {
    if (write.is_created && write.is_freed) {
      continue;
    }
    ItemSpace& space = get_space(write.item);
    Item& item = write.is_created ? space.create_item(write.item) : space.get_item(write.item);
    select_writer(write, &FusedAnchor::last_depth_offset);
    record_access(item, {write.item, write.mode});
    count_change(item, write.mode);
    if (write.is_freed || (write.body && !(item.state.value.exists && NEAP_HAS_DEFECT("lost_write")))) {
      space.set_value(item, write.is_freed ? std::nullopt : write.body);
    }
    if (write.is_sealed && !write.is_freed) {
      space.seal_item(item);
    }
  }
  for (const ItemDelta& delta : result_->deltas) {
    ItemSpace& space = get_space(delta.item);
    Item& item = space.get_item(delta.item);
    select_call(delta.origin);
    record_access(item, get_access(delta));
    count_change(item, delta.mode);
    space.add_delta(item, delta, accessor_);
  }
  for (const FusedRead& read : result_->fusion.reads) {
    const abi::Access access = select_read(read);
    ItemSpace& space = get_space(access.item);
    Item& item = space.get_item(access.item);
    space.try_permission(item, Permission::kRead);  // Marks the copy as used.
    has_read_named_item_ |= is_named_read(access);
    snapshot_checksum_ += memory_.has_item_checksums ? get_expected_checksum(item) : 0;
    record_access(item, access);
  }
  return Status::kDone;
}

bool Transaction::check_handle(const abi::Access& access) {
  const ItemId& id = access.item;
  if (!has_valid_directory(id) || (id.kind == ItemKind::kInput && Uid{id.high, id.low} != memory_.program)) {
    return fail_access(id, "accesses", "whose handle is not valid in this program");
  }
  if (access.mode == AccessMode::kAwait && id.kind != ItemKind::kNamed) {
    return fail_access(id, "awaits", "which is not a named item");
  }
  if (id.kind == ItemKind::kNamed && !memory_.is_durable && get_permission(access) != Permission::kRead) {
    return fail_access(id, "writes", "which only a program submitted with --durable may do");
  }
  return true;
}

bool Transaction::check_value(const Item& item, std::string_view action) {
  const bool is_input = item.id.kind == ItemKind::kInput;
  if (item.state.value.is_lost) {
    return fail_access(item.id, action,
                       is_input ? "a file of a data set that a recovery may have lost: submit the program again"
                                : "which was lost in a recovery, if it existed: put or delete it");
  }
  if (item.state.value.is_manifest) {
    return fail_access(item.id, action,
                       fmt::format("which has more than {} bytes{}", abi::kMaxItemBytes,
                                   is_input ? ": read it with DataSet::get_part" : ", or is a data set"));
  }
  return !item.has_unpacking_failed ||
         fail_access(item.id, action, "which has a checksum mismatch: submit the program again");
}

bool Transaction::check_depth(const Item& item, const abi::Access& access) {
  const auto race = item.state.marks.find_race(memory_.program_tag, access, accessor_);
  if (race) {
    error_ = describe_race(*race, item.id, memory_.microthread_names);
  }
  return !race || NEAP_HAS_DEFECT("ignored_depth_rule");
}

bool Transaction::needs_marks(const ItemId& id) const {
  // No mark is needed where the program cannot write.
  return !is_shared_item(id) || (id.kind == ItemKind::kNamed && memory_.is_durable);
}

void Transaction::record_access(Item& item, const abi::Access& access) {
  if (needs_marks(item.id)) {
    get_space(item.id).record_access(item, memory_.program_tag, access, accessor_);
  }
}

void Transaction::count_change(const Item& item, AccessMode mode) {
  // Most items with plain writes are moved once or twice by the scheduler, and never contended.
  if (item.state.is_owned && !item.has_remote_holders() &&
      (mode != AccessMode::kWrite || item.id.kind == ItemKind::kNamed ||
       item.state.move_count > kMaxUncontendedMoveCount)) {
    has_changed_saturated_item_ |= get_space(item.id).get_contention().record_change(item.id) && !is_accumulation(mode);
  }
}

bool Transaction::check_write(const ItemWrite& write) {
  const Item& item = get_space(write.item).get_item(write.item);
  if (write.is_created) {
    // At its directory, a kSingle item with no entry counts as freed.
    return item.is_freed || fail_access(write.item, "creates", "whose handle is not valid in this program");
  }
  if (item.state.value.is_manifest) {
    return fail_access(write.item, "writes",
                       fmt::format("which has more than {} bytes, or is a data set", abi::kMaxItemBytes));
  }
  if (write.item.kind == ItemKind::kNamed && write.is_sealed && !write.body && !item.state.value.exists) {
    return check_value(item, "seals") && fail_access(write.item, "seals", "which does not exist");
  }
  if (item.state.value.is_sealed && write.body && !write.is_freed) {
    if (write.item.kind != ItemKind::kNamed) {
      return fail_access(write.item, "writes", "which is sealed");
    }
    // A program that loads and seals a named item can be run again. Disk formats 1 to 3 can hold sealed absent items.
    if (item.state.value.exists && (!write.is_sealed || *write.body != item.body)) {
      return fail_access(write.item, "writes", "which is sealed: free it in an earlier frame, or delete it");
    }
  }
  select_writer(write, &FusedAnchor::first_depth_offset);
  return check_depth(item, {write.item, write.mode});
}

bool Transaction::check_delta(const ItemDelta& delta) {
  select_call(delta.origin);
  const Item& item = get_space(delta.item).get_item(delta.item);
  const ValueHeader& value = item.state.value;
  if (!check_value(item, "changes a range of")) {
    return false;
  }
  if (!value.exists || value.is_sealed) {
    return fail_access(delta.item, "changes a range of", value.exists ? "which is sealed" : "which does not exist");
  }
  if (delta.offset + delta.data.size() > value.size) {
    return fail_access(delta.item,
                       fmt::format("changes bytes {} to {} of", delta.offset, delta.offset + delta.data.size()),
                       fmt::format("which has {} bytes", value.size));
  }
  if (delta.item.kind == ItemKind::kNamed && item.body.as_string_view().starts_with(internal::kArraySignature)) {
    return fail_access(delta.item, "changes a range of",
                       "which is a NumPy array with a header: store array.tobytes() instead");
  }
  // Each range write can split an earlier one.
  if (delta.mode == AccessMode::kWriteRange &&
      item.deltas.get_range_count() + 2 * result_->deltas.size() > DeltaSet::kMaxRangeCount) {
    return fail_access(delta.item, "changes a range of",
                       "which has too many separate range writes since its last read");
  }
  return check_depth(item, get_access(delta));
}

bool Transaction::fail_access(const ItemId& id, std::string_view action, std::string_view reason) {
  error_ = fmt::format("{} {} {}, {}", get_microthread_name(memory_.microthread_names, accessor_.microthread), action,
                       describe_item(id), reason);
  return false;
}

}  // namespace neap
