#include "execution/checkpoints/part_recorder.h"

#include "base/injected_defect.h"
#include "checkpoint/intervals.h"
#include "execution/damage_handler.h"
#include "parameters/transfer.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

/// The messages that were in flight at a cut arrive close together, and share a report.
constexpr Duration kReportDelay = 20ms;
/// These bound the memory of a cut that some other shard never makes.
constexpr Duration kCaptureTimeout = 2min;
constexpr uint64_t kMaxRecordedBytes = uint64_t{1} << 30U;

}  // namespace

PartRecorder::~PartRecorder() {
  if (capture_ && capture_->is_reported && capture_->has_state() && link_.get_last_cut().is_stored &&
      store_->is_shard_being_copied(link_.get_shard().get_id())) {
    store_->detach_part(capture_->upload ? std::move(capture_->upload) : make_upload());
  }
}

bool PartRecorder::request_cut(CutId cut) {
  if (cut.number <= link_.get_last_cut().number) {
    return true;
  }
  if (!due_cut_ || due_cut_->number < cut.number) {
    due_cut_ = cut;
    link_.get_shard().call_when_saved([] {});  // Makes the batch prompt.
  }
  return false;
}

void PartRecorder::make_empty_cut(CutId cut) {
  if (cut.number > 0) {
    start_capture(cut);
  }
}

void PartRecorder::start_capture(CutId cut) {
  link_.record_cut(cut);
  capture_ = std::make_shared<Capture>(Capture{link_.get_counts()});
  report_timer_.cancel();
  expiry_timer_.start(kCaptureTimeout, [this] { end_capture(std::nullopt); });
}

void PartRecorder::prepare_batch(LineageLog& lineage) {
  if (const std::optional<CutId> cut = std::exchange(due_cut_, std::nullopt)) {
    is_cutting_ = true;
    start_capture(*cut);
    if (cut->is_stored) {
      capture_->awaited_generation = lineage.request_flush();
      capture_->is_flush_saved = false;
    }
  }
}

void PartRecorder::finish_batch(LineageLog& lineage) {
  if (!capture_) {
    lineage.pin_bodies({});
  }
  if (std::exchange(is_cutting_, false)) {
    capture_records(lineage);
    if (!lineage.is_confirmed() && !NEAP_HAS_DEFECT("unconfirmed_checkpoint")) {
      capture_->unconfirmed_position = lineage.get_window()->get_last_position();
    }
    capture_->is_requested = true;  // The catalog shard asks every shard that has a state.
    schedule_report({});
    link_.get_shard().resume_channels();
    link_.get_platform().reach_fault_point("checkpoint.cut");
  }
  if (capture_ && capture_->awaited_generation && lineage.is_flushed(*capture_->awaited_generation)) {
    capture_->awaited_generation.reset();
    link_.get_shard().call_when_saved([this, capture = std::weak_ptr(capture_)] {
      if (!capture.expired()) {
        capture_->is_flush_saved = true;
        start_upload();
      }
    });
  }
}

void PartRecorder::handle_confirmation(const LineageLog& lineage) {
  if (capture_ && capture_->unconfirmed_position &&
      lineage.get_window()->is_confirmed(*capture_->unconfirmed_position)) {
    capture_->unconfirmed_position.reset();
    schedule_report({});
  }
}

void PartRecorder::capture_records(LineageLog& lineage) {
  std::vector<CheckpointPart::Record>& records = capture_->part.records;
  std::set<BodyId> body_ids;
  link_.get_shard().scan_records(key_prefix_, [&](std::string_view key, Message value) {
    const char table = key.front();
    if (table == AttemptLink::kKeyByte || is_lineage_table(table)) {
      return;
    }
    capture_->has_records = true;
    if (!is_decodable(value)) {
      repair_value(link_, "a record");  // No further batch is cut, so the part is never reported.
    } else if (link_.get_last_cut().is_stored) {
      for (const Buffer& attachment : value.attachments) {
        if (const std::optional<BodyId> id = parse_body_reference(attachment)) {
          body_ids.insert(*id);
        }
      }
      records.push_back({std::string(key), std::move(value)});
    }
  });
  for (const BodyId id : body_ids) {
    Mutation mutation = lineage.get_bodies().make_mutation(id);
    records.push_back({mutation.key.substr(key_prefix_.size()), std::move(mutation.value)});
  }
  lineage.pin_bodies({body_ids.begin(), body_ids.end()});
}

void PartRecorder::record_envelope(ShardId sender, const AttemptEnvelope& envelope) {
  if (!capture_ || capture_->is_complete) {
    return;
  }
  const CutId cut = link_.get_last_cut();
  if (const auto& context = *envelope.checkpoint_context; context && context->last_cut.number >= cut.number) {
    NEAP_ASSERT(context->last_cut.number == cut.number);
    capture_->marked_senders.insert(sender);
  }
  if (capture_->marked_senders.contains(sender)) {
    return;
  }
  ++capture_->message_count;
  schedule_report(kReportDelay);
  if (cut.is_stored && !NEAP_HAS_DEFECT("unrecorded_channel")) {
    capture_->part.messages.push_back({sender, encode(envelope.message)});
    capture_->message_bytes += capture_->part.messages.back().message.get_byte_count();
    link_.get_platform().reach_fault_point("checkpoint.message_recorded");
  }
  if (capture_->message_bytes > kMaxRecordedBytes) {
    end_capture(std::nullopt);
  }
}

void PartRecorder::handle_request(const CutRequest& request) {
  if (*request.is_urgent && (capture_ || request.cut.number > link_.get_last_cut().number)) {
    urgency_timer_.start(parameters::max_move_delay, [this] { end_urgency(); });
    if (!poll_timer_.is_pending()) {
      poll_timer_.start(CheckpointIntervals(*link_.get_platform().limits).move_pause_delay, [this] { poll_urgency(); });
    }
    link_.get_platform().reach_fault_point("checkpoint.urgent");
  } else if (!*request.is_urgent && urgency_timer_.is_pending()) {
    end_urgency();  // The urgent round has failed, or needs no part from this shard.
  }
  if (!request_cut(request.cut)) {
    return;
  }
  if (!capture_ || request.cut.number != link_.get_last_cut().number) {
    link_.send_to_catalog(PartReport{link_.get_id(), request.cut.number});
    return;
  }
  capture_->is_requested = true;
  if (request.is_complete) {
    capture_->is_complete = true;
    expiry_timer_.cancel();
    start_upload();
    if (urgency_timer_.is_pending()) {
      link_.get_shard().call_when_saved([] {});  // The batch lets the shard move.
    }
  } else {
    schedule_report({});
  }
}

void PartRecorder::schedule_report(Duration delay) {
  if (!capture_->is_requested || capture_->unconfirmed_position || report_timer_.is_pending()) {
    return;
  }
  report_timer_.start(delay, [this] {
    link_.send_report(0);  // It names the peers, which must cut too, and the sites that have run tasks.
    CutReport report{link_.get_id(), link_.get_last_cut().number, capture_->counts, capture_->has_state()};
    report.counts.received_count += capture_->message_count;
    link_.send_to_catalog(report);
    link_.get_shard().call_when_saved([this, capture = std::weak_ptr(capture_)] {
      if (!capture.expired()) {
        capture_->is_reported = true;
      }
    });
  });
}

std::unique_ptr<checkpoint::PartUpload> PartRecorder::make_upload() {
  NEAP_ASSERT(!capture_->unconfirmed_position);
  CheckpointPart part = std::exchange(capture_->part, {});
  part.info = link_.get_info();
  part.site_filter = link_.get_site_filter();
  auto upload = std::make_unique<checkpoint::PartUpload>();
  upload->program = link_.get_id().program;
  upload->number = link_.get_last_cut().number;
  upload->replica_range.shard = link_.get_shard().get_id();
  upload->replica_range.key_prefix = key_prefix_ + kBodyKeyByte;
  upload->contents = encode(part);
  upload->is_complete = capture_->is_complete;
  upload->is_urgent = urgency_timer_.is_pending();
  return upload;
}

void PartRecorder::start_upload() {
  if (!capture_ || !capture_->is_complete) {
    return;
  }
  const bool is_urgent = urgency_timer_.is_pending();
  if (capture_->upload) {
    capture_->upload->is_urgent = is_urgent;
  } else if (capture_->is_flush_saved || (is_urgent && store_->is_shard_being_copied(link_.get_shard().get_id()))) {
    capture_->upload = make_upload();
    capture_->upload->on_end = [this](std::optional<StoredObject> object) {
      if (!object && !capture_->upload->contents.is_intact()) {
        repair_value(link_, "a checkpoint");
      }
      end_capture(std::move(object));
    };
    store_->start_upload(*capture_->upload);
  }
}

void PartRecorder::end_capture(std::optional<StoredObject> object) {
  const AppendedField part_bytes(uint64_t{capture_->upload ? capture_->upload->contents.get_byte_count() : 0});
  if (std::exchange(capture_, nullptr)->is_requested) {
    link_.send_to_catalog(PartReport{link_.get_id(), link_.get_last_cut().number, std::move(object), part_bytes});
  }
  report_timer_.cancel();
  expiry_timer_.cancel();
  if (urgency_timer_.is_pending() && !due_cut_) {
    end_urgency();
  }
}

bool PartRecorder::is_delaying_move() const {
  return urgency_timer_.is_pending() && (due_cut_ || (capture_ && !capture_->is_complete)) &&
         store_->may_delay_move(link_.get_shard().get_id());
}

void PartRecorder::poll_urgency() {
  poll_timer_.start(CheckpointIntervals(*link_.get_platform().limits).tick_interval, [this] { poll_urgency(); });
  start_upload();
  const bool awaits_link = due_cut_ || (capture_ && (capture_->upload || !capture_->is_flush_saved));
  move_pause_ = awaits_link ? store_->pause_moves() : nullptr;
}

void PartRecorder::end_urgency() {
  urgency_timer_.cancel();
  poll_timer_.cancel();
  move_pause_.reset();
  if (capture_ && capture_->upload) {
    capture_->upload->is_urgent = false;
  }
  link_.get_shard().call_when_saved([] {});  // The batch lets the shard move.
}

}  // namespace neap
