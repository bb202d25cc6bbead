#include "site/site.h"

#include <fmt/format.h>

#include "program/result_block.h"

namespace neap {
namespace {

constexpr Duration kLeavePollInterval = std::chrono::milliseconds(50);
/// Lets the last messages, such as the answer to a leave request, reach the socket before the process exits.
constexpr Duration kExitDelay = std::chrono::milliseconds(20);
constexpr Duration kWaitLogInterval = std::chrono::seconds(5);

}  // namespace

Site::Site(Platform& platform, Executor& executor, MembershipOptions options, Callback on_exit)
    : platform_(platform),
      on_exit_(std::move(on_exit)),
      membership_service_(platform, std::move(options)),
      checkpoint_store_(platform, membership_service_.get_membership(), membership_service_.get_messenger(),
                        [this](const checkpoint::ReplicaRange& range, const Storage::Visitor& visitor) {
                          replica_manager_.scan_records(range.shard, range.key_prefix, visitor);
                          visitor({}, {{}, replica_manager_.list_staged_bodies(range.shard)});
                        }),
      engine_(create_engine(platform, membership_service_.get_membership(), membership_service_.get_messenger(),
                            executor, &checkpoint_store_)),
      replica_manager_(platform, membership_service_.get_membership(), membership_service_.get_messenger(), *engine_),
      status_service_(platform.loop, membership_service_.get_membership(), membership_service_.get_last_known_view(),
                      membership_service_.get_messenger(), platform.network.get_local_address(),
                      [this] { return get_report(); }),
      recovery_service_(platform.loop, membership_service_, replica_manager_),
      client_service_(platform, *engine_, status_service_, *this),
      leave_timer_(platform.loop),
      wait_log_timer_(platform.loop) {
  engine_->set_replica_reader([this](ShardId shard, const std::string& key) {
    std::optional<Message> record;
    replica_manager_.scan_records(shard, key,
                                  [&record](std::string_view /*rest*/, const Message& value) { record = value; });
    return record;
  });
  membership_service_.set_exclusion_handler([this] { finish_leave("excluded from the cluster"); });
  schedule_wait_log();
}

void Site::begin_leave() {
  if (phase_ != Phase::kRunning) {
    return;
  }
  phase_ = Phase::kHandingOver;
  platform_.logger.info("leaving the cluster");
  platform_.reach_fault_point("site.leave_begun");
  leave_reporter_.start_leave();
  if (usage_reporter_) {
    usage_reporter_->send_report();
  }
  on_leave_();
  engine_->stop_workers();
  client_service_.announce_leave();
  leave_timer_.start(kLeavePollInterval, [this] { poll_leave(); });
  schedule_wait_log();
  checkpoint_store_.poll_handover(false);  // So no further block arrives.
  if (checkpoint_store_.has_object(kResultBlockNumber)) {
    membership_service_.announce_result_blocks();
  }
  membership_service_.begin_leave([this] { finish_leave("left the cluster"); });
}

void Site::close_replicas() {
  if (phase_ != Phase::kHandingOver) {
    return;
  }
  phase_ = Phase::kClosing;
  leave_timer_.cancel();
  platform_.reach_fault_point("site.replicas_closing");
  membership_service_.announce_offline();
  replica_manager_.close([this] {
    platform_.reach_fault_point("site.replicas_closed");
    if (phase_ == Phase::kClosing) {
      membership_service_.exit_as_offline([this] {
        const bool is_removed = get_view().number > 0 && !is_member();
        finish_leave(is_removed ? "left the cluster" : "saved all replicas; exiting as an offline member");
      });
    }
  });
}

SiteReport Site::get_report() {
  return {membership_service_.get_membership().get_local_process(),
          engine_->get_counters(),
          replica_manager_.get_counters(),
          platform_.get_memory_usage(),
          full_successors_.size(),
          platform_.trace.list_totals(),
          failure_reporter_.list_unsaved_failures(),
          membership_service_.list_relayed_peers(),
          is_disk_stalled_,
          engine_->list_shards_awaiting_result_copies()};
}

void Site::set_disk_stalled(bool is_stalled) {
  if (std::exchange(is_disk_stalled_, is_stalled) != is_stalled) {
    platform_.logger.warn(
        is_stalled ? "the disk has stalled, so the shards of this site fail over if other sites can take them"
                   : "the disk works again");
  }
  membership_service_.set_disk_stalled(is_stalled);
}

void Site::poll_leave() {
  if (checkpoint_store_.poll_handover(membership_service_.awaits_checkpoint_handover()) ||
      membership_service_.is_leave_blocked()) {
    close_replicas();
  } else {
    leave_timer_.start(kLeavePollInterval, [this] { poll_leave(); });
  }
}

void Site::finish_leave(std::string_view outcome) {
  if (std::exchange(phase_, Phase::kFinished) != Phase::kFinished) {
    platform_.logger.info(outcome);
    leave_timer_.cancel();
    leave_reporter_.save_leave([this] { leave_timer_.start(kExitDelay, std::move(on_exit_)); });
  }
}

std::string Site::describe_wait() const {
  return full_successors_.empty()
             ? membership_service_.describe_wait()
             : fmt::format("the leave waits for free memory or disk space on {}", fmt::join(full_successors_, ", "));
}

void Site::log_wait() const {
  if (const std::string wait = describe_wait(); !wait.empty()) {
    platform_.logger.warn(wait);
  }
}

void Site::schedule_wait_log() {
  wait_log_timer_.start(kWaitLogInterval, [this] {
    if (is_member() && !is_leaving()) {
      return;
    }
    if (phase_ == Phase::kHandingOver) {
      status_service_.find_full_successors([this](std::vector<Address> addresses) {
        full_successors_ = std::move(addresses);
        log_wait();
      });
    } else {
      full_successors_.clear();
      log_wait();
    }
    schedule_wait_log();
  });
}

}  // namespace neap
