#include "replication/primary.h"

#include "base/assert.h"
#include "base/overloaded.h"
#include "replication/loan_table.h"
#include "replication/shard_health.h"

namespace neap::replication {

Primary::Primary(ShardContext& context, ReplicaStore& store, StateMachineFactory& factory)
    : context_(context),
      store_(store),
      factory_(factory),
      followers_(context, store),
      stagings_(context.get_platform(), followers_),
      outbox_(context, store, state_machine_, context.get_platform().loop.generate_random()),
      inbox_(context, store, stagings_, borrower_, [this] { resume_channels(); }),
      scheduler_(
          context.get_platform().loop, [this] { return state_machine_->get_batch_delay(); }, [this] { cut_batch(); }),
      next_version_(context.get_platform().loop.generate_random()),
      initial_write_count_(store.get_write_count()) {
  context.get_platform().charge_records(store.get_records().size());
  RecordMap records;
  for (const auto& [key, record] : store.get_records()) {
    if (!key.starts_with(kReservedKeyByte)) {
      records.emplace_hint(records.end(), key, record.value);
    }
  }
  state_machine_ = factory.restore_state_machine(*this, records);
  if (outbox_.has_restored_packets()) {
    scheduler_.request_prompt_cut();
  }
  ++context.get_counters().promotion_count;
  context.get_platform().reach_fault_point("replication.state_machine_restored");
}

void Primary::mark_changed() {
  if (context_.get_platform().trade_offs.ships_each_write) {
    scheduler_.request_prompt_cut();
  } else {
    scheduler_.request_lazy_cut();
  }
}

void Primary::send_message(ShardId receiver, Message message) {
  ++context_.get_counters().sent_message_count;
  message_send_times_.push_back(context_.get_platform().loop.get_time());
  outbox_.add_message(receiver, std::move(message));
  scheduler_.request_prompt_cut();
}

void Primary::call_when_acknowledged(ShardId receiver, Callback on_acknowledged) {
  if (outbox_.has_unwritten_messages(receiver)) {
    outbox_.call_when_acknowledged(receiver, std::move(on_acknowledged));
  } else {
    call_when_saved(std::move(on_acknowledged));
  }
}

void Primary::announce_body(ShardId receiver, const Buffer& body) {
  context_.get_loan_table().announce_packet(receiver, {{}, {body}});
}

void Primary::call_when_saved(Callback on_saved) {
  next_batch_callbacks_.push_back(std::move(on_saved));
  scheduler_.request_prompt_cut();
}

std::unique_ptr<StagedChanges> Primary::stage_changes(std::span<const Mutation> mutations, Callback on_staged) {
  std::vector<Buffer> buffers;
  for (const Mutation& mutation : mutations) {
    std::ranges::copy(mutation.value.attachments, std::back_inserter(buffers));
  }
  return stagings_.add_staging(std::move(buffers), BodyPriority::kOrdinary, std::move(on_staged));
}

void Primary::resume_channels() {
  resumption_timer_.start({}, [this] {
    if (!is_stopped()) {
      outbox_.resume_channels();
      inbox_.resume_channels(*state_machine_);
      update_scheduler();
    }
  });
}

void Primary::stop_state_machine() {
  // All copies of a shard in epoch 0 are empty, which is why the view may assign its primary freely.
  if (!is_stopped() && context_.get_config().epoch > 0 && !store_.has_placeholders()) {
    state_machine_->prepare_close();
    cut_batch();
  }
  state_machine_.reset();
  update_scheduler();
}

void Primary::cut_batch() {
  if (context_.is_rolling_back()) {
    return;
  }
  NEAP_ASSERT(!is_stopped() && !store_.has_placeholders());
  std::vector<Outbox::Packet> packets = outbox_.form_packets();
  const bool has_previews = !packets.empty() && state_machine_->should_send_previews(save_time_);
  std::vector<Mutation> mutations;
  borrower_.collect_changes(mutations);
  state_machine_->collect_changes(mutations);
  for (const auto& [kind, key, value] : mutations) {
    NEAP_ASSERT(!key.empty() && key.size() <= kMaxRecordKeyBytes && !key.starts_with(kReservedKeyByte));
    NEAP_ASSERT(value.get_byte_count() <= kMaxRecordBytes);
  }
  outbox_.collect_changes(mutations);
  std::vector<Inbox::ReceivedCount> received_counts = inbox_.collect_changes(mutations);
  std::vector<Change> changes;
  changes.reserve(mutations.size());
  for (Mutation& mutation : mutations) {
    const bool is_derived = !mutation.value.attachments.empty() && state_machine_->is_value_derived(mutation.key);
    changes.push_back({std::move(mutation), next_version_++, is_derived ? ValueState::kDerived : ValueState::kPresent});
  }
  borrower_.set_keeps_loans(state_machine_->may_borrow_bodies());
  const std::vector<Change> borrowed_changes = borrower_.insert_placeholders(changes);
  const LoansByAddress returnable_loans = borrower_.list_returnable_loans();
  if (!inbox_.has_waiting_packets()) {
    borrower_.discard_offers();
  }
  // A derived value is not sent, and whoever reads it later verifies it.
  if (!std::ranges::all_of(changes, [](const Change& change) {
        return change.value_state == ValueState::kDerived || change.mutation.value.is_intact();
      })) {
    context_.report_damage("a value of the next batch");
    return;
  }
  UnsavedBatch& batch = unsaved_batches_.emplace_back();
  batch.cut_time = context_.get_platform().loop.get_time();
  batch.message_count = std::ssize(message_send_times_);
  Duration batching_time{};
  for (const TimePoint send_time : message_send_times_) {
    batching_time += batch.cut_time - send_time;
  }
  message_send_times_.clear();
  context_.get_platform().trace.add_time("message_batching_ns", batching_time);
  batch.packets = std::move(packets);
  batch.received_counts = std::move(received_counts);
  batch.callbacks = std::exchange(next_batch_callbacks_, {});

  // An empty batch keeps the position, so it needs no fsync. The first of an epoch is an exception: it saves what this
  // primary inherited, which must then outrank the unsaved batches that earlier primaries left on their disks.
  LogPosition position = store_.get_position().value_or(LogPosition{});
  if (!changes.empty() || position.epoch != context_.get_config().epoch) {
    position = {context_.get_config().epoch, position.sequence + 1};
  }
  batch.number = followers_.send_batch(changes, position, returnable_loans);
  if (has_previews) {
    outbox_.send_previews(batch.packets);
  }
  batch.position = position;
  store_.apply_batch(std::move(changes), position);
  for (const Change& change : borrowed_changes) {
    store_.fill_placeholder(change);
  }
  batch.generation = store_.get_generation();
  batch.write_count = store_.get_write_count();
  update_scheduler();
  state_machine_->handle_batch_cut();
  context_.get_platform().reach_fault_point("replication.batch_cut");
}

void Primary::advance_pipeline() {
  if (store_.has_placeholders()) {
    return;
  }
  release_saved_batches();
  // Recovery from two disks relies on both having had a copy before the shard left epoch 0.
  if (store_.get_synced_count() >= initial_write_count_) {
    if (!is_stopped()) {
      followers_.advance_candidate(saved_batch_);
      if (const auto reports = followers_.take_reports()) {
        state_machine_->handle_confirmations(*reports);
      }
    }
    advance_swap();
  }
  stagings_.schedule_advance();
  update_scheduler();
}

void Primary::release_saved_batches() {
  while (!unsaved_batches_.empty() && unsaved_batches_.front().number <= followers_.get_held_batch() &&
         unsaved_batches_.front().write_count <= store_.get_synced_count()) {
    UnsavedBatch batch = std::move(unsaved_batches_.front());
    unsaved_batches_.pop_front();
    NEAP_ASSERT(batch.number == saved_batch_ + 1);  // Batches are saved in order, and none is skipped.
    saved_batch_ = batch.number;
    saved_position_ = batch.position;
    store_.release_displaced_records(batch.generation);
    if (!context_.get_config().is_backup_incomplete()) {
      store_.mark_shared(batch.generation);
    }
    ++context_.get_counters().saved_batch_count;
    const TimePoint now = context_.get_platform().loop.get_time();
    context_.get_platform().trace.add_time("message_saving_ns", (now - batch.cut_time) * batch.message_count);
    scheduler_.record_save_duration(now - batch.cut_time);
    save_time_ += (std::min(now - batch.cut_time, kBatchAgeLimit) - save_time_) / 8;
    congested_time_ += now - std::clamp(batch.cut_time + kBatchDueTime, std::exchange(last_save_time_, now), now);
    outbox_.release_packets(std::move(batch.packets));
    inbox_.acknowledge_counts(batch.received_counts);
    if (!is_stopped()) {
      for (Callback& callback : batch.callbacks) {
        callback();
      }
    }
    context_.get_platform().reach_fault_point("replication.batch_saved");
  }
}

void Primary::advance_swap() {
  if (!is_stopped() && followers_.is_swap_due()) {
    if (!state_machine_->is_delaying_move()) {
      cut_batch();
    }
    if (state_machine_->is_delaying_move()) {
      context_.get_platform().reach_fault_point("replication.swap_delayed");
      return;
    }
    state_machine_.reset();
    context_.get_platform().reach_fault_point("replication.swap_started");
  }
  if (!is_stopped()) {
    return;
  }
  const ShardConfig& config = context_.get_config();
  if (!is_process_live(context_.get_view(), config.backup)) {
    // The next epoch restores the state machine here, and tells the layers above to repeat their requests.
    context_.propose_same_replicas();
  } else if (unsaved_batches_.empty()) {
    context_.propose_replicas(config.backup, config.primary, "replication.swap_proposed");
  }
}

void Primary::update_scheduler() {
  if (inbox_.is_receipt_urgent()) {
    scheduler_.request_prompt_cut();
  } else if (inbox_.has_changes() || outbox_.has_changes()) {
    scheduler_.request_lazy_cut();
  }
  scheduler_.update_pipeline(unsaved_batches_.size(), !is_stopped() && followers_.can_accept_batch());
}

void Primary::handle_view_change(const ViewChange& change) {
  for (const ShardId shard : change.shards) {
    outbox_.update_route(shard);
    inbox_.drop_if_lost(shard);
  }
  if (!store_.has_placeholders()) {
    followers_.update_streams();
    borrower_.update_lenders();
    advance_pipeline();
  }
}

void Primary::handle_payload(const ProcessId& sender, const Payload& payload) {
  NEAP_ASSERT(!store_.has_placeholders());
  std::visit(Overloaded{
                 [&](const LogOpened& opened) {
                   if (LogSender* stream = followers_.find_stream(sender, opened.stream_id)) {
                     stream->handle_opened(opened);
                     advance_pipeline();
                   }
                 },
                 [&](const LogReceipt& receipt) {
                   if (LogSender* stream = followers_.find_stream(sender, receipt.stream_id)) {
                     stream->handle_receipt(receipt);
                     advance_pipeline();
                   }
                 },
                 [&](const PacketPreview& preview) {
                   if (!is_stopped()) {
                     previews_.add_preview(preview, *state_machine_);
                   }
                 },
                 [&](const ChannelSegment& received) {
                   if (!is_stopped()) {
                     const ChannelSegment segment = previews_.insert_packets(received);
                     borrower_.handle_segment(sender, segment);
                     inbox_.deliver_segment(sender.site, segment, *state_machine_);
                   }
                 },
                 [&](const PushedBody& pushed) {
                   context_.get_messenger().record_transfer(TransferDirection::kIncoming, TransferClass::kAwaited,
                                                            pushed.body.size());
                   previews_.add_body(pushed);
                 },
                 [&](const PushReceipt& receipt) { outbox_.handle_receipt(receipt); },
                 [&](const ChannelReceipt& receipt) { outbox_.handle_receipt(receipt); },
                 [&](const LoanNotice& notice) { borrower_.count_bytes(sender, notice.byte_count); },
                 [&](const RequestedLoan& loan) {
                   if (const Buffer* body = factory_.find_body(loan.version)) {
                     borrower_.handle_requested_loan(sender, loan.offer, *body);
                   }
                 },
                 [&](const LoanQuery& query) { borrower_.handle_query(sender, query); },
                 [](const auto&) {},
             },
             payload);
  update_scheduler();
}

void Primary::handle_interruption(SiteId peer) {
  followers_.handle_interruption(peer);
  outbox_.handle_interruption(peer);
}

}  // namespace neap::replication
