#include "replication/log_sender.h"

#include "base/codec.h"

namespace neap::replication {
namespace {

/// Smaller than kWindowBytes, because other shards' batches to the same site queue behind a snapshot.
constexpr size_t kSnapshotWindowBytes = size_t{2} << 20;

size_t estimate_encoded_bytes(const Change& change) {
  constexpr size_t kFixedBytes = 22;
  return kFixedBytes + change.mutation.key.size() + change.mutation.value.get_byte_count();
}

/// Encodes a LogPart without copying `changes` into one.
Message encode_part(std::span<const Change> changes, const std::optional<LogPosition>& position) {
  Encoder encoder;
  encoder(cereal::make_size_tag(changes.size()));
  for (const Change& change : changes) {
    encoder(change);
  }
  encoder(position);
  return encoder.take_message();
}

}  // namespace

LogSender::LogSender(ShardContext& context, const ReplicaStore& store, const ProcessId& follower, uint64_t batch_number)
    : context_(context),
      store_(store),
      follower_(follower),
      last_batch_(batch_number),
      open_timer_(context.get_platform().loop, [this] { send_open_request(); }) {
  open_stream();
}

void LogSender::open_stream() {
  stream_id_ = context_.allocate_stream_id();
  open_position_ = store_.get_position().value_or(LogPosition{});
  held_batch_.reset();
  reset_window();
  // A follower that is at this position acknowledges it once its disk is there too.
  append_changes({}, open_position_);
  open_timer_.start();
  send_open_request();
}

void LogSender::reset_window() {
  window_ = std::make_unique<SendWindow>(context_, 0, [this](Segment segment) {
    context_.send_payload(follower_.site, context_.get_id(), Priority::kBulk,
                          LogSegment{stream_id_, std::move(segment)});
  });
  markers_.clear();
  snapshot_.reset();
  snapshot_bytes_ = 0;
}

void LogSender::send_open_request() {
  context_.send_payload(follower_.site, context_.get_id(), Priority::kControl,
                        OpenLog{stream_id_, context_.get_config().epoch, follower_, open_position_});
}

void LogSender::handle_opened(const LogOpened& opened) {
  if (!open_timer_.is_waiting()) {
    return;
  }
  open_timer_.stop();
  if (opened.needs_snapshot) {
    reset_window();
    snapshot_ = Snapshot{"", {opened.held_versions.begin(), opened.held_versions.end()}};
  }
  continue_sending();
}

void LogSender::send_batch(uint64_t batch_number, std::span<const Change> changes, const LogPosition& position) {
  last_batch_ = batch_number;
  const size_t previous_bytes = window_->get_queued_bytes();
  if (snapshot_) {
    std::vector<Change> forwarded;
    for (const Change& change : changes) {
      // This includes every erased prefix that matches a key already passed, since a prefix sorts before its keys.
      if (change.mutation.key < snapshot_->next_key) {
        forwarded.push_back(change);
      }
    }
    if (!forwarded.empty()) {
      append_changes(forwarded, std::nullopt);
    }
  } else {
    append_changes(changes, position);
  }
  context_.get_counters().sent_batch_bytes += window_->get_queued_bytes() - previous_bytes;
  if (!open_timer_.is_waiting()) {
    window_->send_entries();
  }
}

void LogSender::handle_receipt(const std::optional<Receipt>& receipt) {
  if (!receipt || (receipt->gap_attempt && receipt->received_count == 0 && window_->get_acknowledged_count() > 0)) {
    open_stream();
    return;
  }
  window_->handle_receipt(*receipt);
  for (; !markers_.empty() && markers_.front().entry_count <= window_->get_acknowledged_count(); markers_.pop_front()) {
    held_batch_ = std::max(held_batch_, markers_.front().held_batch);
    snapshot_bytes_ -= markers_.front().snapshot_bytes;
  }
  continue_sending();
}

void LogSender::handle_epoch_change() {
  if (open_timer_.is_waiting()) {
    open_stream();
  }
}

void LogSender::handle_interruption() {
  open_timer_.handle_interruption();
  window_->handle_interruption();
}

void LogSender::append_changes(std::span<const Change> changes, const std::optional<LogPosition>& position) {
  size_t begin = 0;
  size_t part_bytes = 0;
  for (size_t index = 0; index < changes.size(); ++index) {
    if (part_bytes >= kEntryBytes) {
      window_->append_entry(encode_part(changes.subspan(begin, index - begin), std::nullopt));
      begin = index;
      part_bytes = 0;
    }
    part_bytes += estimate_encoded_bytes(changes[index]);
  }
  window_->append_entry(encode_part(changes.subspan(begin), position));
  if (position) {
    markers_.push_back({window_->get_appended_count(), last_batch_, 0});
  }
}

void LogSender::append_snapshot_part(Snapshot& snapshot) {
  const VersionedRecords& records = store_.get_records();
  std::vector<Change> changes;
  auto entry = records.lower_bound(snapshot.next_key);
  for (size_t part_bytes = 0; entry != records.end() && part_bytes < kEntryBytes; ++entry) {
    const auto& [version, value] = entry->second;
    const bool is_retained = snapshot.held_versions.contains(version);
    changes.push_back({{Mutation::Kind::kPut, entry->first, is_retained ? Message{} : value}, version, is_retained});
    part_bytes += estimate_encoded_bytes(changes.back());
  }

  const size_t previous_bytes = window_->get_queued_bytes();
  if (entry == records.end()) {
    append_changes(changes, store_.get_position());
    snapshot_.reset();
  } else {
    append_changes(changes, std::nullopt);
    snapshot.next_key = entry->first;
  }
  const size_t appended_bytes = window_->get_queued_bytes() - previous_bytes;
  markers_.push_back({window_->get_appended_count(), std::nullopt, appended_bytes});
  snapshot_bytes_ += appended_bytes;
  context_.get_counters().sent_catch_up_bytes += appended_bytes;
  context_.get_platform().reach_fault_point("replication.snapshot_part_sent");
}

void LogSender::continue_sending() {
  while (snapshot_ && snapshot_bytes_ < kSnapshotWindowBytes) {
    append_snapshot_part(*snapshot_);
  }
  window_->send_entries();
}

}  // namespace neap::replication
