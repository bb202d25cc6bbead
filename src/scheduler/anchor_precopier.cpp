#include "scheduler/anchor_precopier.h"

#include "execution/frames/frame_runner.h"
#include "parameters/repetition.h"
#include "replication/body_handover.h"

namespace neap {
namespace {

/// Returns null unless this site runs an attempt in shard `id`.
BodyHandover* find_body_handover(const Dispatcher& dispatcher, ShardId id) {
  for (const FrameRunner* runner : dispatcher.get_runners()) {
    if (Shard& shard = runner->get_link().get_shard(); shard.get_id() == id) {
      return dynamic_cast<BodyHandover*>(&shard);
    }
  }
  return nullptr;
}

const Buffer& get_body(const FrameRunner& runner, const ItemId& anchor) {
  return runner.get_graph().get_items().find_item(anchor)->body;
}

}  // namespace

AnchorPrecopier::AnchorPrecopier(Platform& platform, Dispatcher& dispatcher, Callback on_change)
    : platform_(platform), dispatcher_(dispatcher), on_change_(std::move(on_change)) {
  RemoteGroupService& service = dispatcher.get_repetition_queue().get_remote_groups();
  service.set_result_observer(std::bind_front(&AnchorPrecopier::observe_result, this));
  service.set_handover_handler(std::bind_front(&AnchorPrecopier::accept_body, this));
}

bool AnchorPrecopier::is_worth_precopying(FrameRunner& runner, const ItemId& anchor) const {
  const AnchorTable::Anchor* entry = runner.get_graph().get_anchors().find_anchor(anchor);
  if (entry == nullptr || entry->attachment.run_time_ns == 0 || !runner.get_graph().is_coupled() ||
      dispatcher_.get_worker_count() == 0 || !runner.get_link().may_run_locally() ||
      find_body_handover(dispatcher_, runner.get_link().get_shard().get_id()) == nullptr) {
    return false;
  }
  const uint64_t body_bytes = get_body(runner, anchor).size();
  const uint64_t input_bytes = entry->attachment.token_bytes * entry->attachment.neighbour_indexes.size() +
                               entry->profile.read_item.value_or(ReadItem()).byte_count;
  return input_bytes < body_bytes && Duration(entry->attachment.run_time_ns) <
                                         parameters::max_precopy_run_time_fraction * static_cast<double>(body_bytes) *
                                             platform_.limits->flush_run_time_per_byte;
}

bool AnchorPrecopier::has_capacity() const {
  const auto is_sending_body = [](const Entry& entry) { return entry.precopy->is_sending_body(); };
  return std::cmp_less(std::ranges::count_if(std::views::values(precopies_), is_sending_body),
                       parameters::max_precopy_count);
}

void AnchorPrecopier::start_precopy(const CollectionId& collection, FrameRunner& runner, const ItemId& anchor,
                                    const Transfer& transfer) {
  AttemptLink& link = runner.get_link();
  const ShardId sender = link.get_shard().get_id();
  const Buffer& body = get_body(runner, anchor);
  find_body_handover(dispatcher_, sender)->announce_body(transfer.receiver_shard, body);
  runner.give_frames(transfer.receiver_shard, {});  // The receiver then has a runner in that shard.
  repetition::GroupOpening opening{link.get_id(), link.get_info().module_digest, link.get_info().microthread_names,
                                   link.get_peak_core_share()};
  precopies_[{anchor, link.get_id()}] = {
      collection,
      {.receiver = transfer.receiver_shard, .sender = sender, .push_id = platform_.loop.generate_random()},
      std::make_unique<Precopy>(dispatcher_.get_repetition_queue().get_remote_groups(), transfer.receiver,
                                std::move(opening), anchor, body, [this] { schedule_update(); })};
  platform_.reach_fault_point("transfer.precopy_started");
}

bool AnchorPrecopier::is_anchor_due(const AttemptId& attempt, const ItemId& anchor) const {
  return precopies_.at({anchor, attempt}).precopy->is_handover_due();
}

void AnchorPrecopier::hand_over(FrameRunner& runner, const ItemId& anchor, HandoverHandler on_ended) {
  Entry& entry = precopies_.at({anchor, runner.get_link().get_id()});
  entry.body = get_body(runner, anchor);
  entry.on_ended = std::move(on_ended);
  entry.hold_time = platform_.loop.get_time();
  entry.precopy->hand_over(entry.body, entry.handover);
  schedule_update();
  platform_.reach_fault_point("transfer.handover_started");
}

void AnchorPrecopier::cancel_precopies(const CollectionId& collection) {
  std::erase_if(precopies_,
                [&](const auto& entry) { return entry.second.collection == collection && !entry.second.on_ended; });
  schedule_update();
}

void AnchorPrecopier::observe_result(const TaskResult& result, const TaskSource& source) {
  for (auto& [key, entry] : precopies_) {
    if (!entry.on_ended) {
      entry.precopy->observe_result(result, source);
    }
  }
}

bool AnchorPrecopier::accept_body(const repetition::GroupHandover& handover, const Buffer& body) const {
  BodyHandover* shard = find_body_handover(dispatcher_, handover.receiver);
  if (shard != nullptr) {
    shard->accept_prepared_body(handover.sender, handover.push_id, body);
  }
  return shard != nullptr;
}

void AnchorPrecopier::schedule_update() {
  update_timer_.start({}, [this] {
    end_handovers();
    on_change_();
  });
}

void AnchorPrecopier::end_handovers() {
  for (auto next = precopies_.begin(); next != precopies_.end();) {
    const auto current = next++;
    if (const Entry& entry = current->second;
        !entry.on_ended || (!entry.precopy->is_handed_over() && !entry.precopy->has_failed())) {
      continue;
    }
    const Entry entry = std::move(precopies_.extract(current).mapped());
    BodyHandover* shard = find_body_handover(dispatcher_, entry.handover.sender);
    const bool is_handed_over = shard != nullptr && entry.precopy->is_handed_over();
    if (is_handed_over) {
      shard->record_prepared_body(entry.handover.receiver, entry.handover.push_id, entry.body);
    }
    platform_.logger.debug("the precopy of an anchor of program {} has {}; its frames were held for {:.1f} ms",
                           format_uid(entry.collection.attempt.program), is_handed_over ? "ended" : "failed",
                           1e3 * convert_to_seconds(platform_.loop.get_time() - entry.hold_time));
    platform_.reach_fault_point(is_handed_over ? "transfer.handed_over" : "transfer.handover_failed");
    entry.on_ended(is_handed_over);
  }
}

}  // namespace neap
