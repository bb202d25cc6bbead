#include "execution/sampling/audit_sender.h"

#include <bit>
#include <cmath>

#include "membership/working_sites.h"
#include "parameters/repetition.h"

namespace neap {
namespace {

constexpr double kInitialBudgetBytes = 64e3;
constexpr double kMaxBudgetBytes = 2.0 * abi::kMaxItemBytes;
/// Charged for each request, so that tiny tasks cause few.
constexpr double kRequestOverheadBytes = 4096;
/// Tasks with run times in this range are too short to become overdue. So after a start or a suspension, those with the
/// numbers 1, 2, 4 and so on are audited, which measures the site's speed.
constexpr Duration kMinSpeedSampleTime = std::chrono::milliseconds(1);
constexpr Duration kMaxSpeedSampleTime = std::chrono::milliseconds(50);
constexpr uint64_t kMaxSpeedSampleNumber = 32;
constexpr int kSimilarTimeRatio = 3;
constexpr double kProbationFactor = 16;
constexpr Duration kProbationTime = std::chrono::minutes(10);

}  // namespace

AuditSender::AuditSender(Platform& platform, Membership& membership, Messenger& messenger, EngineCounters& counters)
    : platform_(platform),
      membership_(membership),
      messenger_(messenger),
      counters_(counters),
      random_(membership.get_local_process().incarnation),
      budget_bytes_(kInitialBudgetBytes) {
  membership.add_view_handler([this](const ViewChange& /*change*/) { handle_view_change(); });
  draw_gap();
}

double AuditSender::get_fraction() const {
  return std::min(platform_.limits->audit_fraction * (probation_timer_.is_pending() ? kProbationFactor : 1), 1.0);
}

void AuditSender::draw_gap() {
  // A geometric distribution gives each task the same chance, whatever the period of the program.
  const double fraction = get_fraction();
  const double uniform = static_cast<double>(random_()) / std::minstd_rand::modulus;
  gap_task_count_ = fraction > 0 ? std::floor(std::log(uniform) / std::log1p(-fraction)) : HUGE_VAL;
}

void AuditSender::handle_view_change() {
  if (find_suspension(membership_.get_view(), membership_.get_local_process().site)) {
    short_task_count_ = 0;
  }
  const uint64_t count = count_wrong_results(membership_.get_view(), membership_.get_local_process().site);
  if (std::exchange(wrong_result_count_, count) < count) {
    probation_timer_.start(kProbationTime, [] {});
    draw_gap();
  } else if (count == 0) {
    probation_timer_.cancel();
  }
  for (AuditListener* listener : listeners_) {
    listener->handle_view_change();
  }
}

bool AuditSender::draw_task(Duration run_time) {
  const double earned_bytes =
      parameters::audit_budget_bytes_per_s * get_fraction() * std::chrono::duration<double>(run_time).count();
  budget_bytes_ = std::min(budget_bytes_ + earned_bytes, kMaxBudgetBytes);
  if (run_time >= kMinSpeedSampleTime && run_time < kMaxSpeedSampleTime &&
      ++short_task_count_ <= kMaxSpeedSampleNumber && std::has_single_bit(short_task_count_) && get_fraction() > 0) {
    draw_next_task();
  }
  if (run_time < kSimilarTimeRatio * similar_run_time_ && similar_run_time_ < kSimilarTimeRatio * run_time) {
    similar_run_time_ = {};
    draw_next_task();
  }
  if (gap_task_count_ > 0) {
    --gap_task_count_;
    return false;
  }
  draw_gap();
  return true;
}

SiteId AuditSender::find_working_backup(ShardId shard) const {
  const View& view = membership_.get_view();
  const auto config = view.shards.find(shard);
  const SiteId backup = config == view.shards.end() ? kNoSite : config->second.backup.site;
  return backup != membership_.get_local_process().site && is_working_site(view, backup) ? backup : kNoSite;
}

SiteId AuditSender::find_working_peer(SiteId excluded_site) const {
  // The successor in id order, so that each site serves few others and over one connection.
  return find_next_working_site(get_local_site(), {get_local_site(), excluded_site});
}

SiteId AuditSender::find_next_working_site(SiteId previous_site, const std::set<SiteId>& excluded_sites) const {
  const View& view = membership_.get_view();
  auto site = view.sites.upper_bound(previous_site);
  for (size_t step = 0; step < view.sites.size(); ++step, ++site) {
    site = site == view.sites.end() ? view.sites.begin() : site;
    if (!excluded_sites.contains(site->first) && is_working_site(view, site->first)) {
      return site->first;
    }
  }
  return kNoSite;
}

PendingSend AuditSender::queue_request(SiteId auditor, AuditRequest request) {
  return messenger_.await_send_capacity(auditor, Priority::kBackground, [this, auditor, request = std::move(request)] {
    send_message(auditor, request);
  });
}

uint64_t AuditSender::allocate_audit_id() {
  return derive_uid({get_local_site(), membership_.get_local_process().incarnation}, ++required_audit_count_).low | 1U;
}

Duration AuditSender::find_run_time(const AttemptId& attempt, uint32_t microthread) const {
  Duration run_time{};
  for (const AuditListener* listener : listeners_) {
    run_time = std::max(run_time, listener->find_run_time(attempt, microthread));
  }
  return run_time;
}

bool AuditSender::spend_budget(size_t byte_count) {
  const double cost_bytes = static_cast<double>(byte_count) + kRequestOverheadBytes;
  if (cost_bytes > budget_bytes_) {
    return false;
  }
  budget_bytes_ -= cost_bytes;
  return true;
}

void AuditSender::send_message(SiteId receiver, const AuditMessage& message) {
  Message encoded = encode(message);
  counters_.audit_sent_bytes += receiver == membership_.get_local_process().site ? 0 : encoded.get_byte_count();
  messenger_.send_message(receiver, Service::kAudit, Priority::kBackground, std::move(encoded));
}

}  // namespace neap
