#include "replication/log_sender.h"

#include "base/codec.h"
#include "parameters/replication.h"

namespace neap::replication {
namespace {

/// A longer wait for a flush would lengthen the replay after a crash.
constexpr Duration kMaxStagingDelay = std::chrono::seconds(5);
/// Further flushes wait, or a slow candidate might never catch up.
constexpr size_t kMaxDeferredStagingCount = 4;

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
  applied_batch_.reset();
  confirmation_.reset();
  has_dropped_batches_ = false;
  is_in_snapshot_ = false;
  catch_up_.reset();
  stagings_.clear();
  reset_window();
  bodies_ = std::make_unique<BodySender>(context_, follower_, make_transmitter(Priority::kBackground));
  // A follower that is at this position acknowledges it once its disk is there too.
  append_changes({}, open_position_);
  open_timer_.start();
  send_open_request();
}

void LogSender::reset_window() {
  window_ = std::make_unique<SendWindow>(context_, follower_, Priority::kBulk, 0, make_transmitter(Priority::kBulk));
  markers_.clear();
}

SendWindow::Transmitter LogSender::make_transmitter(Priority priority) {
  return [this, priority](Segment segment) {
    context_.send_payload(follower_.site, context_.get_id(), priority,
                          LogSegment{stream_id_, std::move(segment), priority == Priority::kBackground});
  };
}

void LogSender::send_open_request() {
  context_.send_payload(
      follower_.site, context_.get_id(), Priority::kControl,
      OpenLog{stream_id_, context_.get_config().epoch, follower_, open_position_, context_.get_crash_history()});
}

void LogSender::handle_opened(const LogOpened& opened) {
  if (is_open()) {
    return;
  }
  open_timer_.stop();
  if (opened.needs_snapshot) {
    reset_window();
    catch_up_.emplace(store_, *bodies_, opened.held_versions);
    is_in_snapshot_ = true;
  } else if (has_dropped_batches_) {
    open_stream();
  }
  continue_sending();
}

void LogSender::allow_incomplete_copy() {
  is_incomplete_copy_allowed_ = true;
  continue_sending();
}

void LogSender::send_batch(uint64_t batch_number, std::span<const Change> changes, const LogPosition& position,
                           const LoansByAddress& returnable_loans) {
  last_batch_ = batch_number;
  if (!is_open() && window_->get_queued_bytes() >= kWindowBytes) {
    reset_window();
    has_dropped_batches_ = true;
  }
  std::vector<Change> forwarded;
  if (catch_up_) {
    for (const Change& change : changes) {
      if (!catch_up_->observe_change(change)) {
        continue;
      }
      if (BodyHandle body = is_in_snapshot_ && change.value_state == ValueState::kPresent
                                ? find_deferred_body(change.mutation.value)
                                : nullptr) {
        catch_up_->defer_record(change.mutation.key, {std::move(body)});
        forwarded.push_back({{Mutation::Kind::kPut, change.mutation.key}, change.version, ValueState::kMissing});
        context_.get_platform().reach_fault_point("replication.flushed_record_deferred");
      } else {
        forwarded.push_back(change);
      }
    }
    changes = forwarded;
  }
  const size_t previous_bytes = window_->get_queued_bytes();
  append_changes(changes, is_in_snapshot_ ? std::nullopt : std::optional(position), returnable_loans);
  context_.get_counters().sent_batch_bytes += window_->get_queued_bytes() - previous_bytes;
  if (is_open()) {
    window_->send_entries();
  }
}

bool LogSender::stage_buffers(uint64_t staging_id, std::span<const Buffer> buffers, BodyPriority priority) {
  // The bodies of a catch-up go first, so that staging does not delay the repair of a shard.
  if (!is_open() || (catch_up_ && catch_up_->is_walking())) {
    return false;
  }
  const auto [entry, is_new] = stagings_.try_emplace(staging_id);
  Staging& staging = entry->second;
  const TimePoint now = context_.get_platform().loop.get_time();
  if (is_new) {
    staging.start_time = now;
    for (const Buffer& buffer : buffers) {
      const BodyHandle held = bodies_->find_held_body(buffer);
      staging.bodies.push_back(held ? held
                                    : bodies_->add_body(buffer, &ReplicationCounters::sent_batch_bytes, priority));
    }
    bodies_->send_bodies();
  }
  if (BodySender::are_bodies_held(staging.bodies)) {
    return true;
  }
  if (!staging.is_deferred && is_in_snapshot_ && now - staging.start_time >= kMaxStagingDelay &&
      deferred_staging_count_ < kMaxDeferredStagingCount && is_pausable(bodies_->select_transfer_class())) {
    staging.is_deferred = true;
    ++deferred_staging_count_;
  }
  return staging.is_deferred && is_in_snapshot_;
}

BodyHandle LogSender::find_deferred_body(const Message& value) const {
  for (const auto& [id, staging] : stagings_) {
    if (!staging.is_deferred || value.attachments.size() != 1) {
      continue;
    }
    const Buffer& buffer = value.attachments.front();
    for (const BodyHandle& body : staging.bodies) {
      if (!body->is_held && body->buffer.data() == buffer.data() && body->buffer.size() == buffer.size()) {
        return body;
      }
    }
  }
  return nullptr;
}

void LogSender::release_buffers(uint64_t staging_id) {
  stagings_.erase(staging_id);
  bodies_->send_bodies();
}

void LogSender::handle_receipt(const LogReceipt& message) {
  const std::optional<Receipt>& receipt = message.receipt;
  const SendWindow& window = message.is_body_stream ? bodies_->get_window() : *window_;
  if (!receipt || (receipt->gap_attempt && receipt->received_count == 0 && window.get_acknowledged_count() > 0)) {
    open_stream();
    return;
  }
  if (message.confirmation && message.confirmation->is_intact()) {
    confirmation_ = message.confirmation;
    has_new_confirmation_ = true;
  }
  if (message.is_body_stream) {
    bodies_->handle_receipt(*receipt);
  } else {
    window_->handle_receipt(*receipt);
  }
  for (; markers_.size() > window_->get_appended_count() - window_->get_acknowledged_count(); markers_.pop_front()) {
    if (const Marker& marker = markers_.front(); marker.applied_batch) {
      applied_batch_ = marker.applied_batch;
      is_follower_complete_ = marker.is_complete;
    }
  }
  continue_sending();
}

void LogSender::handle_epoch_change() {
  if (!is_open()) {
    open_stream();
  }
}

void LogSender::handle_interruption() {
  open_timer_.handle_interruption();
  window_->handle_interruption();
  bodies_->get_window().handle_interruption();
}

void LogSender::append_changes(std::span<const Change> changes, const std::optional<LogPosition>& position,
                               const LoansByAddress& returnable_loans) {
  size_t begin = 0;
  size_t part_bytes = 0;
  for (size_t index = 0; index < changes.size(); ++index) {
    if (part_bytes >= kEntryBytes) {
      append_part(changes.subspan(begin, index - begin), std::nullopt, returnable_loans);
      begin = index;
      part_bytes = 0;
    }
    part_bytes += changes[index].estimate_encoded_bytes();
  }
  if (!changes.empty() || position) {
    append_part(changes.subspan(begin), position, returnable_loans);
  }
}

// Encodes a LogPart without copying `changes` into one.
void LogSender::append_part(std::span<const Change> changes, const std::optional<LogPosition>& position,
                            const LoansByAddress& returnable_loans) {
  Marker& marker = markers_.emplace_back(Marker{position ? std::optional(last_batch_) : std::nullopt, !catch_up_});
  std::vector<BodyReference> references;
  std::vector<BodyReference> returned_loans;
  Encoder encoder;
  encoder(cereal::make_size_tag(changes.size()));
  for (uint32_t change_index = 0; change_index < changes.size(); ++change_index) {
    const Change& change = changes[change_index];
    if (change.value_state == ValueState::kDerived) {
      encoder(Change{{Mutation::Kind::kPut, change.mutation.key}, change.version, ValueState::kDerived});
      continue;
    }
    std::optional<Change> reduced_change;
    for (uint32_t index = 0; index < change.mutation.value.attachments.size(); ++index) {
      const Buffer& attachment = change.mutation.value.attachments[index];
      if (const auto loan = returnable_loans.find(std::pair(attachment.data(), attachment.size()));
          loan != returnable_loans.end() && loan->second.lender == follower_) {
        returned_loans.push_back({change_index, index, loan->second.index});
        context_.get_platform().trace.add_count("returned_loan_bytes", attachment.size());
      } else if (BodyHandle body = bodies_->find_held_body(attachment)) {
        references.push_back({change_index, index, body->id});
        marker.referenced_bodies.push_back(std::move(body));
      } else {
        continue;
      }
      (reduced_change ? *reduced_change : reduced_change.emplace(change)).mutation.value.attachments[index] = {};
    }
    encoder(reduced_change ? *reduced_change : change);
  }
  encoder(references, position, returned_loans);
  window_->append_entry(encoder.take_message());
}

void LogSender::advance_catch_up(CatchUp& catch_up) {
  const size_t previous_bytes = window_->get_queued_bytes();
  while (catch_up.is_walking() && window_->get_queued_bytes() < parameters::snapshot_window_bytes) {
    append_changes(catch_up.walk_records(), std::nullopt);
    context_.get_platform().reach_fault_point("replication.snapshot_part_sent");
  }
  const auto [changes, bodies] = catch_up.take_delivered_records();
  const bool is_finished = catch_up.is_finished();
  const bool ends_snapshot =
      is_in_snapshot_ &&
      (is_finished || (is_incomplete_copy_allowed_ && !is_follower_complete_ && catch_up.lacks_only_shared_records()));
  is_in_snapshot_ = is_in_snapshot_ && !ends_snapshot;
  if (is_finished) {
    catch_up_.reset();
  }
  if (!changes.empty() || is_finished || ends_snapshot) {
    append_changes(changes, is_in_snapshot_ ? std::nullopt : store_.get_position());
  }
  context_.get_counters().sent_catch_up_bytes += window_->get_queued_bytes() - previous_bytes;
}

void LogSender::continue_sending() {
  if (!is_open()) {
    return;
  }
  if (catch_up_) {
    advance_catch_up(*catch_up_);
  }
  window_->send_entries();
  bodies_->send_bodies();
}

}  // namespace neap::replication
