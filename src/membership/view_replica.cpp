#include "membership/view_replica.h"

#include "base/assert.h"
#include "base/codec.h"
#include "membership/recovery_order.h"
#include "membership/view_delta.h"

namespace neap {
namespace {

constexpr size_t kMaxHistoryEntries = 256;
/// About the size of a snapshot of 1,000 sites.
constexpr size_t kMaxHistoryBytes = size_t{256} << 10;
/// A site that does not vote needs its stored view only to find members after a restart.
constexpr Duration kLazyPersistDelay = std::chrono::seconds(10);
/// Raft tolerates the loss of the messages beyond this, which pile up only behind a stalled disk.
constexpr size_t kMaxMessagesPerWrite = 1024;
/// Only starts without an admission accumulate. Beyond this many, the disk can no longer prove itself old.
constexpr size_t kMaxIncarnationCount = 4096;
/// Less than the silence after which the other sites continue without this one.
constexpr int64_t kMaxContactGapMs = 2000;
constexpr Duration kBufferDrainTime = std::chrono::seconds(10);

SiteRecord read_or_create_record(Platform& platform) {
  if (std::optional<SiteRecord> record = read_site_record(platform.storage)) {
    return std::move(*record);
  }
  return {.site = std::max<SiteId>(platform.loop.generate_random(), 1)};
}

void advance_view(View& view, const RaftEntry& entry, ViewAdvance& advance) {
  if (!entry.payload.header.empty()) {
    const auto delta = decode<ViewDelta>(entry.payload);
    for (const auto& [site, info] : delta.sites) {
      if (!(info && info->is_live()) && view.is_site_live(site)) {
        advance.departed_sites.push_back(view.sites.at(site));
      }
    }
    apply_delta(delta, view, advance.change);
  }
  ++view.number;
  view.voters = entry.voters;
  view.leader = entry.leader;
  view.term = entry.term;
}

}  // namespace

ViewReplica::ViewReplica(Platform& platform, Duration election_delay, Handlers handlers)
    : ViewReplica(platform, election_delay, std::move(handlers), read_or_create_record(platform)) {}

ViewReplica::ViewReplica(Platform& platform, Duration election_delay, Handlers handlers, SiteRecord record)
    : platform_(platform),
      handlers_(std::move(handlers)),
      process_{.site = record.site, .incarnation = platform.loop.generate_random()},
      view_(std::move(record.view)),
      raft_(record.site, std::move(record.raft), platform.loop.generate_random(),
            platform.loop.get_time() + election_delay),
      raft_timer_(platform.loop),
      persist_timer_(platform.loop) {
  if (provenance_.incarnations.size() >= kMaxIncarnationCount) {
    provenance_.incarnations.clear();
  } else if (!provenance_.incarnations.empty()) {
    provenance_.incarnations.insert(process_.incarnation);
  }
  if (view_.number == 0 || !provenance_.incarnations.empty()) {
    is_id_synced_ = false;
    persist_state([this] {
      is_id_synced_ = true;
      handlers_.on_id_synced();
    });
  }
  schedule_raft_timeout();
}

void ViewReplica::record_contact() {
  const int64_t unix_ms = platform_.loop.get_unix_time_ms();  // It also advances while the machine is suspended.
  if (unix_ms - std::exchange(contact_unix_ms_, unix_ms) > kMaxContactGapMs && was_admitted_) {
    receipt_resume_time_ = platform_.loop.get_time() + kBufferDrainTime;
  }
}

void ViewReplica::process_raft_output() { finish_step(std::nullopt); }

void ViewReplica::handle_raft_message(const ProcessId& sender, RaftMessage message) {
  if (message.status.closure) {
    const auto lists_no_other_process = [&](const View& view) {
      return view.has_process({sender.site, message.status.closure->incarnation}) || view.has_process(sender);
    };
    if (!lists_no_other_process(view_) || !lists_no_other_process(build_last_logged_view())) {
      message.status.closure.reset();
      platform_.reach_fault_point("membership.closure_rejected");
    }
  }
  raft_.handle_message(sender.site, message, platform_.loop.get_time());
  process_raft_output();
}

void ViewReplica::close_voter(SiteId witness) {
  closure_ = RaftClosure{process_.incarnation, witness};
  raft_.begin_recovery(closure_);
}

void ViewReplica::set_sole_election_allowed(bool is_allowed) {
  is_sole_election_allowed_ = is_allowed;
  schedule_raft_timeout();
}

bool ViewReplica::predates_process(const ProcessId& process) const {
  return !provenance_.incarnations.empty() && !provenance_.incarnations.contains(process.incarnation) &&
         process.incarnation != kEmptyCopyIncarnation && process.incarnation != kStaleCopyIncarnation;
}

bool ViewReplica::is_unproven_copy() const {
  return provenance_.file_id != 0 && provenance_.file_id != platform_.storage.get_file_id() &&
         raft_.get_state().log.get_voters() == std::vector{process_.site};
}

View ViewReplica::build_last_logged_view() const {
  View view = view_;
  ViewAdvance advance;
  for (const RaftEntry& entry : raft_.get_state().log.tail) {
    advance_view(view, entry, advance);
  }
  return view;
}

ViewUpdate ViewReplica::build_update(uint64_t known_number) const {
  if (known_number >= view_.number) {
    return {};
  }
  const uint64_t missing_count = view_.number - known_number;
  if (missing_count > history_.size()) {
    return {.snapshot = view_};
  }
  return {.first_number = known_number + 1,
          .entries = {history_.end() - static_cast<ptrdiff_t>(missing_count), history_.end()}};
}

ViewUpdate ViewReplica::build_latest_update() const {
  return history_.empty() ? ViewUpdate{} : build_update(view_.number - 1);
}

void ViewReplica::apply_update(const ViewUpdate& update) {
  const ViewRank previous_rank = rank_view(view_);
  ViewAdvance advance;
  if (update.snapshot && is_behind(rank_view(*update.snapshot)) &&
      relate_views(*update.snapshot, identify_view(view_)) == ViewRelation::kRelated) {
    install_snapshot(*update.snapshot, advance);
  }
  for (size_t offset = 0; offset < update.entries.size(); ++offset) {
    if (update.first_number + offset == view_.number + 1) {
      apply_entry(update.entries[offset], advance);
    }
  }
  if (rank_view(view_) == previous_rank) {
    return;
  }
  raft_.install_snapshot({.term = view_.term, .index = view_.number}, view_.voters, platform_.loop.get_time());
  finish_step(std::move(advance));
}

void ViewReplica::persist_state(Callback on_synced) {
  NEAP_ASSERT(view_.number == raft_.get_state().log.committed.index);
  persist_timer_.cancel();
  unsynced_writes_.emplace_back();
  write_site_record(platform_.storage, process_.site, raft_.get_state(), view_, receipt_, provenance_,
                    [this, on_synced = std::move(on_synced)]() mutable {
                      for (auto& [receiver, message] : unsynced_writes_.front()) {
                        handlers_.send_message(receiver, std::move(message));
                      }
                      unsynced_writes_.pop_front();
                      on_synced();
                    });
}

void ViewReplica::install_snapshot(const View& snapshot, ViewAdvance& advance) {
  if (was_admitted_ && snapshot.history_id != view_.history_id && !snapshot.has_process(process_)) {
    was_admitted_ = false;  // A sole voter with an old disk admitted this process, which proves nothing.
    raft_.begin_recovery(std::nullopt);
  }
  if (snapshot.number <= view_.number) {
    raft_.discard_log(platform_.loop.get_time());
  }
  // A forced recovery could not exclude a site that joined in the views that it gave up.
  const bool is_abandoned = view_.history_id != 0 && view_.sites.contains(process_.site) &&
                            !snapshot.sites.contains(process_.site) && !has_ancestor(snapshot, identify_view(view_));
  apply_delta(compute_delta(view_, snapshot), view_, advance.change);
  view_ = snapshot;
  if (is_abandoned) {
    view_.recovery.excluded_sites.insert(process_.site);
  }
  history_.clear();
  history_bytes_ = 0;
  platform_.reach_fault_point("membership.snapshot_installed");
}

void ViewReplica::record_admission() {
  std::set<uint64_t> incarnations{process_.incarnation};
  for (const auto& [shard, config] : view_.shards) {
    for (const ProcessId& replica : {config.primary, config.backup}) {
      if (replica.site == process_.site && !predates_process(replica)) {
        incarnations.insert(replica.incarnation);
      }
    }
  }
  provenance_ = {platform_.storage.get_file_id(), std::move(incarnations)};
}

void ViewReplica::apply_entry(const RaftEntry& entry, ViewAdvance& advance) {
  if (view_.voters != entry.voters) {
    platform_.reach_fault_point("membership.voters_changed");
  }
  advance_view(view_, entry, advance);
  history_.push_back(entry);
  history_bytes_ += entry.payload.get_byte_count();
  while (history_.size() > kMaxHistoryEntries || (history_.size() > 1 && history_bytes_ > kMaxHistoryBytes)) {
    history_bytes_ -= history_.front().payload.get_byte_count();
    history_.pop_front();
  }
}

void ViewReplica::finish_step(std::optional<ViewAdvance> advance) {
  RaftOutput output = raft_.take_output();
  for (const RaftEntry& entry : output.committed_entries) {
    apply_entry(entry, advance ? *advance : advance.emplace());
  }
  if (!was_admitted_ && view_.has_process(process_)) {
    was_admitted_ = true;
    record_admission();
    raft_.finish_recovery();
    if (closure_) {
      raft_.begin_recovery(closure_);  // The admission has made the closure of the previous process obsolete.
    }
    // The cluster id must precede on the disk whatever the other layers write as members.
    output.must_persist = true;
    platform_.reach_fault_point("membership.admitted");
  }
  if (advance && was_admitted_ &&
      (receipt_.incarnation != process_.incarnation || platform_.loop.get_time() >= receipt_resume_time_)) {
    receipt_ = {process_.incarnation, platform_.loop.get_unix_time_ms()};
  }
  if (output.must_persist) {
    persist_state([this] { platform_.reach_fault_point("membership.state_synced"); });
  } else if (advance && !persist_timer_.is_pending()) {
    persist_timer_.start(kLazyPersistDelay, [this] { persist_state([] {}); });
  }
  for (auto& [receiver, message] : output.messages) {
    if (unsynced_writes_.empty() || std::holds_alternative<AppendRequest>(message.body)) {
      handlers_.send_message(receiver, std::move(message));
      continue;
    }
    // The round only confirms the leader's term, which needs no write. So a slow disk delays no heartbeat or read.
    if (const auto* reply = std::get_if<AppendReply>(&message.body); reply != nullptr && !output.must_persist) {
      handlers_.send_message(receiver, {message.term, message.status, AppendReply{.round = reply->round}});
    }
    if (unsynced_writes_.back().size() < kMaxMessagesPerWrite) {
      unsynced_writes_.back().emplace_back(receiver, std::move(message));
    }
  }
  schedule_raft_timeout();
  if (advance) {
    handlers_.on_view(*advance);
  }
  handlers_.on_raft_step();
}

void ViewReplica::schedule_raft_timeout() {
  const std::optional<TimePoint> deadline = raft_.get_deadline();
  if (!deadline || is_unproven_copy() ||
      (!is_sole_election_allowed_ && raft_.get_state().log.get_voters().size() == 1)) {
    raft_timer_.cancel();
    return;
  }
  raft_timer_.start(std::max(*deadline - platform_.loop.get_time(), Duration::zero()), [this] {
    raft_.handle_timeout(platform_.loop.get_time());
    process_raft_output();
  });
}

}  // namespace neap
