#include "replication/log_receiver.h"

#include "base/assert.h"
#include "base/codec.h"
#include "base/injected_defect.h"
#include "parameters/active_backups.h"
#include "replication/loan_table.h"

namespace neap::replication {
namespace {

/// A smaller value is sent again, because listing its version would save little.
constexpr size_t kMinRetainedBytes = 128;
/// Bounds LogOpened to 32 MiB. Records beyond it are sent again.
constexpr size_t kMaxHeldVersionCount = size_t{4} << 20;

}  // namespace

LogReceiver::LogReceiver(const ShardContext& context, ReplicaStore& store, StateMachineFactory& factory,
                         const ProcessId& primary, const OpenLog& request, VersionedRecords prefetched_records)
    : context_(context),
      store_(store),
      factory_(factory),
      primary_(primary),
      stream_id_(request.stream_id),
      // The primary may have forgotten a loan, as this copy does below, so it must confirm each placeholder.
      needs_snapshot_(!store.is_complete_at(request.position) || store.has_placeholders()),
      prefetched_records_(needs_snapshot_ ? std::move(prefetched_records) : VersionedRecords()) {
  // Another primary now decides when they are released.
  store.forget_loans([](const LoanId& /*loan*/) { return true; });
  if (!needs_snapshot_) {
    start_machine();
  }
}

void LogReceiver::start_machine() {
  if (context_.get_config().kind == ShardKind::kRecomputable && !store_.has_missing_values()) {
    machine_ = factory_.create_follower_machine(*this);
  }
}

void LogReceiver::send_confirmation(Message confirmation) {
  unsent_confirmation_ = std::move(confirmation);
  if (!confirmation_timer_.is_pending()) {
    confirmation_timer_.start(parameters::max_confirmation_delay, [this] { send_receipt(window_.make_receipt()); });
  }
}

bool LogReceiver::insert_local_values(LogPart& part) const {
  for (const auto& [change_index, attachment_index, loan_index] : part.returned_loans) {
    const Buffer* body = context_.get_loan_table().find_body(get_id(), {context_.get_local_process(), loan_index});
    if (body == nullptr) {
      return false;
    }
    part.changes.at(change_index).mutation.value.attachments.at(attachment_index) = *body;
    context_.get_platform().reach_fault_point("replication.loan_returned");
  }
  for (Change& change : part.changes) {
    if (change.value_state == ValueState::kDerived) {
      std::optional<Message> value = machine_ ? machine_->find_derived_value(change.mutation.key) : std::nullopt;
      if (!value) {
        return false;
      }
      change.mutation.value = *std::move(value);
    }
  }
  return true;
}

void LogReceiver::send_opened() const {
  LogOpened opened{stream_id_, needs_snapshot_, {}};
  if (needs_snapshot_) {
    for (const VersionedRecords* records : {&store_.get_records(), &prefetched_records_}) {
      for (const auto& [key, record] : *records) {
        if (record.value.get_byte_count() >= kMinRetainedBytes && opened.held_versions.size() < kMaxHeldVersionCount) {
          opened.held_versions.push_back(record.version);
        }
      }
    }
  }
  const Priority priority = opened.held_versions.empty() ? Priority::kControl : Priority::kBulk;
  context_.send_payload(primary_.site, context_.get_id(), priority, std::move(opened));
  context_.get_platform().reach_fault_point("replication.log_opened");
}

bool LogReceiver::handle_segment(const LogSegment& message) noexcept {
  const Segment& segment = message.segment;
  if (message.is_body_stream) {
    send_receipt(bodies_.handle_segment(segment), true);
    return true;
  }
  const auto entries = window_.accept_entries(segment);
  if (entries.empty()) {
    send_receipt(window_.answer_segment(segment));
    return true;
  }
  for (const Message& entry : entries) {
    auto part = decode<LogPart>(entry);
    if (!bodies_.resolve_references(part) || !insert_local_values(part)) {
      return false;
    }
    if (needs_snapshot_) {
      apply_snapshot_part(std::move(part));
    } else {
      apply_batch_part(std::move(part));
    }
  }
  pending_receipts_.push_back(
      {NEAP_HAS_DEFECT("unsynced_acknowledgement") ? 0 : store_.get_write_count(), window_.received_count});
  acknowledge_synced_entries();
  return true;
}

void LogReceiver::acknowledge_synced_entries() {
  const uint64_t previous_count = window_.acknowledged_count;
  while (!pending_receipts_.empty() && pending_receipts_.front().write_count <= store_.get_synced_count()) {
    window_.acknowledged_count = pending_receipts_.front().entry_count;
    pending_receipts_.pop_front();
  }
  if (window_.acknowledged_count != previous_count) {
    send_receipt(window_.make_receipt());
  }
}

void LogReceiver::apply_batch_part(LogPart part) {
  if (partial_batch_.empty()) {
    partial_batch_ = std::move(part.changes);
  } else {
    std::ranges::move(part.changes, std::back_inserter(partial_batch_));
  }
  if (part.position) {
    if (context_.get_config().kind == ShardKind::kRecomputable && store_.is_complete_at(*part.position)) {
      partial_batch_.clear();  // It supplies missing values that the predecessor has supplied meanwhile.
    }
    for (const Change& change : machine_ ? partial_batch_ : std::span<const Change>()) {
      if (change.value_state != ValueState::kMissing) {
        machine_->handle_mutation(change.mutation);
      }
    }
    store_.apply_batch(std::exchange(partial_batch_, {}), *part.position);
    mark_copy_shared();
    if (machine_) {
      machine_->handle_batch_applied();
    } else {
      start_machine();
    }
    context_.get_platform().reach_fault_point("replication.batch_applied");
  } else {
    context_.get_platform().reach_fault_point("replication.batch_part_received");
  }
}

void LogReceiver::apply_snapshot_part(LogPart part) {
  for (Change& change : part.changes) {
    if (change.value_state == ValueState::kRetained) {
      change.mutation.value = get_retained_value(change);
    }
    apply_change(partial_snapshot_, std::move(change), 0, [](const VersionedRecords::value_type&) {});
  }
  if (part.position) {
    store_.install_snapshot(std::exchange(partial_snapshot_, {}), *part.position);
    mark_copy_shared();
    needs_snapshot_ = false;
    prefetched_records_.clear();
    start_machine();
    ++context_.get_counters().catch_up_count;
    context_.get_platform().reach_fault_point("replication.snapshot_installed");
  } else {
    context_.get_platform().reach_fault_point("replication.snapshot_part_received");
  }
}

const Message& LogReceiver::get_retained_value(const Change& change) const {
  if (const auto entry = prefetched_records_.find(change.mutation.key);
      entry != prefetched_records_.end() && entry->second.version == change.version) {
    return entry->second.value;
  }
  const Message* value = store_.find_value(change.mutation.key, change.version);
  NEAP_ASSERT(value != nullptr);
  return *value;
}

void LogReceiver::mark_copy_shared() {
  store_.mark_shared(store_.get_generation());
  // The incomplete backup may be at an earlier batch.
  if (context_.get_config().predecessor != context_.get_local_process().site) {
    store_.release_displaced_records(store_.get_generation());
  }
}

void LogReceiver::send_receipt(const Receipt& receipt, bool is_body_stream) {
  confirmation_timer_.cancel();
  context_.send_payload(
      primary_.site, context_.get_id(), Priority::kControl,
      LogReceipt{stream_id_, receipt, is_body_stream, std::exchange(unsent_confirmation_, std::nullopt)});
}

}  // namespace neap::replication
