#include "replication/recovery.h"

#include "base/injected_defect.h"
#include "membership/recovery_order.h"
#include "replication/shard_health.h"

namespace neap::replication {

Recovery::Recovery(ShardContext& context, ReplicaStore& store)
    : context_(context), store_(store), report_timer_(context.get_platform().loop, [this] { send_disk_report(); }) {}

bool Recovery::was_primary() const { return context_.get_config().primary.site == context_.get_local_process().site; }

const ProcessId& Recovery::get_earlier_process() const {
  return was_primary() ? context_.get_config().primary : context_.get_config().backup;
}

const ProcessId& Recovery::get_partner() const {
  return was_primary() ? context_.get_config().backup : context_.get_config().primary;
}

bool Recovery::is_recovery_needed() const {
  const ProcessId local = context_.get_local_process();
  // In epoch 0 the shard is empty, and the placement policy assigns another primary.
  return context_.get_config().epoch > 0 && get_earlier_process().site == local.site &&
         get_earlier_process() != local &&
         (!is_process_live(context_.get_view(), get_partner()) ||
          (was_primary() && context_.get_config().is_backup_incomplete()));
}

void Recovery::handle_view_change() {
  bool should_report = false;
  if (is_recovery_needed()) {
    if (get_earlier_process().incarnation == kEmptyCopyIncarnation) {
      // The position precedes the reset epoch, so the empty copy is reset like any other.
      store_.install_snapshot({}, {});
      handle_disk_synced();
    } else if (store_.is_closed_by(get_earlier_process()) ||
               (NEAP_HAS_DEFECT("trusted_old_disk") && store_.get_position())) {
      context_.propose_replicas(context_.get_local_process(), get_partner(), "replication.closed_copy_proposed");
    } else if (context_.get_config().kind == ShardKind::kRecomputable) {
      context_.propose_abandonment(get_earlier_process());
    } else if (store_.get_position() && context_.get_view().recovery.excluded_sites.contains(get_partner().site)) {
      context_.propose_replicas(context_.get_local_process(), get_partner(), "replication.only_disk_proposed");
    } else {
      should_report = find_live_process(context_.get_view(), get_partner().site).has_value();
    }
  }
  if (!should_report) {
    report_timer_.stop();
  } else if (!report_timer_.is_waiting()) {
    report_timer_.start();
    send_disk_report();
  }
}

void Recovery::handle_disk_synced() {
  if (is_recovery_needed() && get_earlier_process().incarnation == kEmptyCopyIncarnation &&
      store_.get_synced_count() == store_.get_write_count()) {
    context_.propose_replicas(context_.get_local_process(), get_partner(), "replication.empty_copy_proposed");
  }
}

bool Recovery::is_disk_old() const { return context_.get_membership().is_disk_older_than(get_earlier_process()); }

void Recovery::send_disk_report() const {
  context_.send_payload(get_partner().site, context_.get_id(), Priority::kControl,
                        DiskReport{context_.get_config().epoch, store_.get_position(), is_disk_old()});
}

void Recovery::handle_disk_report(const ProcessId& sender, const DiskReport& report) {
  if (!is_recovery_needed() || report.epoch != context_.get_config().epoch || sender.site != get_partner().site) {
    return;
  }
  if (report.is_disk_old && is_disk_old()) {
    if (!std::exchange(has_reported_old_disks_, true)) {
      context_.get_platform().logger.warn(
          "both replicas of shard {} have old data directories: put back a current one, or run `neap recover`",
          context_.get_id());
    }
    return;
  }
  // If neither disk has a copy, both are old, and the shard stays unavailable rather than appear empty.
  const std::optional<LogPosition>& position = store_.get_position();
  if (position && (position > report.position || (position == report.position && was_primary()))) {
    context_.propose_replicas(context_.get_local_process(), get_partner(), "replication.newer_disk_proposed");
  }
}

}  // namespace neap::replication
