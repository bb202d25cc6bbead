#include "repetition/audit/audit_sender.h"

#include <bit>
#include <cmath>

#include "membership/large_pool.h"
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
/// One slow site delays a large pool little, while a storm of joins pays for the samples of every newcomer. A slow
/// sample causes further ones.
constexpr uint64_t kMaxLargePoolSpeedSampleNumber = 4;
constexpr int kSimilarTimeRatio = 3;
constexpr double kProbationFactor = 16;
constexpr Duration kProbationTime = std::chrono::minutes(10);

}  // namespace

AuditSender::AuditSender(Membership& membership, RepetitionPlacer& placer)
    : placer_(placer), random_(membership.get_local_process().incarnation), budget_bytes_(kInitialBudgetBytes) {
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
  if (find_suspension(get_view(), get_local_site())) {
    short_task_count_ = 0;
  }
  const uint64_t count = count_wrong_results(get_view(), get_local_site());
  if (std::exchange(wrong_result_count_, count) < count) {
    probation_timer_.start(kProbationTime, [] {});
    draw_gap();
  } else if (count == 0) {
    probation_timer_.cancel();
  }
}

bool AuditSender::draw_task(Duration run_time, bool is_verified) {
  const double earned_bytes =
      parameters::audit_budget_bytes_per_s * get_fraction() * std::chrono::duration<double>(run_time).count();
  budget_bytes_ = std::min(budget_bytes_ + earned_bytes, kMaxBudgetBytes);
  if (run_time >= kMinSpeedSampleTime && run_time < kMaxSpeedSampleTime &&
      ++short_task_count_ <= kMaxSpeedSampleNumber && std::has_single_bit(short_task_count_) && get_fraction() > 0 &&
      (short_task_count_ <= kMaxLargePoolSpeedSampleNumber || !is_large_pool(get_view()))) {
    draw_next_task();
  }
  if (run_time < kSimilarTimeRatio * similar_run_time_ && similar_run_time_ < kSimilarTimeRatio * run_time) {
    similar_run_time_ = {};
    draw_next_task();
  }
  if (gap_task_count_ > 0) {
    gap_task_count_ -= is_verified && !probation_timer_.is_pending() ? parameters::verified_sample_share : 1;
    return false;
  }
  draw_gap();
  return true;
}

bool AuditSender::spend_budget(size_t byte_count) {
  const double cost_bytes = static_cast<double>(byte_count) + kRequestOverheadBytes;
  if (cost_bytes > budget_bytes_) {
    return false;
  }
  budget_bytes_ -= cost_bytes;
  return true;
}

}  // namespace neap
