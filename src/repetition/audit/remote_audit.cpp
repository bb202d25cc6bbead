#include "repetition/audit/remote_audit.h"

#include "base/assert.h"
#include "membership/working_sites.h"
#include "parameters/repetition.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using namespace repetition;

constexpr size_t kMaxSmallInputBytes = size_t{16} << 10U;
constexpr size_t kMaxFailedSiteCount = 3;
constexpr size_t kMaxRunCount = 3;
constexpr size_t kOfferCount = 3;
constexpr Duration kMinRetryDelay = 200ms;
/// An audit's inputs have the lowest priority on the link.
constexpr int kTransferTimeFactor = 10;
constexpr uint32_t kMaxBackoffShift = 6;
/// If large inputs are late, the link is probably congested, and a further run would add them again.
constexpr uint32_t kLargeInputBackoffShift = 3;
/// The successor may still run a task like this one, and is worth waiting for: if another site took its audit, the last
/// two audits could be left with only one site. That wait lasts for the run time, or this fraction of it once awaited.
constexpr int kSuccessorWaitDivisor = 8;
/// An awaited audit that no site has accepted after this fraction of its run time runs beside a site's own tasks.
constexpr int kAcceptanceWaitDivisor = 4;
/// A slower site runs the audit too, but the offers to other sites stay.
constexpr double kMaxAuditorSlowdown = 1.25;

}  // namespace

RemoteAudit::RemoteAudit(RepetitionPlacer& placer, ClaimedResult claim, Options options)
    : placer_(placer), claim_(std::move(claim)), options_(std::move(options)) {
  NEAP_ASSERT(claim_.origin != kNoSite && claim_.result_digest != kNoDigest);
}

bool RemoteAudit::has_small_inputs() const { return claim_.task.inputs.get_byte_count() <= kMaxSmallInputBytes; }

Duration RemoteAudit::compute_reply_time() const {
  return kMinRetryDelay + std::chrono::duration_cast<Duration>(kMaxAuditorSlowdown * get_run_time()) +
         kTransferTimeFactor * placer_.get_platform().estimate_transfer_time(claim_.task.inputs.get_byte_count());
}

RepetitionPurpose RemoteAudit::get_purpose() const {
  return is_awaited_ ? RepetitionPurpose::kAwaitedAudit : RepetitionPurpose::kRequiredAudit;
}

std::vector<SiteId> RemoteAudit::list_auditors(size_t count, SiteId previous_site) const {
  std::vector<SiteId> sites;
  std::set<SiteId> skipped_sites = excluded_sites_;
  const bool prefers_backup = previous_site == kNoSite && !(is_long(get_run_time()) && has_small_inputs());
  previous_site = previous_site == kNoSite ? claim_.origin : previous_site;
  SiteId site = prefers_backup ? placer_.find_working_backup(options_.shard) : kNoSite;
  if (site == kNoSite || skipped_sites.contains(site)) {
    site = placer_.find_next_working_site(previous_site, skipped_sites);
  }
  for (; site != kNoSite && sites.size() < count; site = placer_.find_next_working_site(previous_site, skipped_sites)) {
    skipped_sites.insert(site);
    if (!remote_.has_run(site)) {
      sites.push_back(site);
    }
  }
  return sites;
}

void RemoteAudit::request_run() {
  if (!is_long(get_run_time())) {
    return start_next_run();
  }
  send_offers();
  if (is_awaited_) {
    start_timer_.start(get_run_time() / kAcceptanceWaitDivisor, [this] { start_next_run(); });
  }
}

bool RemoteAudit::start_first_run(SiteId server) {
  if (last_auditor_ != kNoSite || excluded_sites_.contains(server) || !is_working_site(placer_.get_view(), server)) {
    return false;
  }
  is_awaited_ = true;
  start_run(server);
  return true;
}

void RemoteAudit::send_offers() {
  const TimePoint now = placer_.get_platform().loop.get_time();
  first_offer_time_ = first_offer_time_.value_or(now);
  const Duration delay =
      *first_offer_time_ - now +
      std::max(parameters::audit_offer_interval, get_run_time() / (is_awaited_ ? kSuccessorWaitDivisor : 1));
  // The site that has computed a retry usually has a like audit of its own.
  const uint32_t effect_bits = claim_.origin == placer_.get_local_site() ? 0 : options_.effect_bits;
  remote_.send_offers(list_auditors(kOfferCount, kNoSite),
                      {.purpose = get_purpose(),
                       .attempt = claim_.attempt,
                       .microthread = options_.microthread,
                       .time_ns = get_run_time().count(),
                       .audit_class = {claim_.origin, options_.microthread, effect_bits},
                       .delay_ns = last_auditor_ == kNoSite ? delay.count() : 0});
  offer_timer_.start(kMaxOfferInterval, [this] { send_offers(); });
}

void RemoteAudit::handle_acceptance(SiteId server, Duration run_time) {
  start_run(server);
  if (run_time > kMaxAuditorSlowdown * get_run_time() && remote_.get_run_count() == 1) {
    slow_auditor_ = server;
    send_offers();
  } else {
    remote_.withdraw_offers();
    offer_timer_.cancel();
  }
}

void RemoteAudit::schedule_wait(Duration delay) {
  wait_timer_.start(delay, [this] { mark_awaited(); });
}

void RemoteAudit::mark_awaited() {
  if (std::exchange(is_awaited_, true)) {
    return;
  }
  remote_.mark_awaited();
  remote_.get_run_count() == 0 ? request_run() : start_timer_.start(compute_reply_time(), [this] { start_next_run(); });
}

void RemoteAudit::start_next_run() {
  if (const std::vector<SiteId> sites = list_auditors(1, last_auditor_);
      !sites.empty() && remote_.get_run_count() < kMaxRunCount) {
    start_run(sites.front());
  } else if (is_awaited_ && has_auditor_) {
    start_timer_.start(std::max(compute_reply_time(), kMaxOfferInterval), [this] { start_next_run(); });
  }
}

void RemoteAudit::start_run(SiteId server) {
  NEAP_ASSERT(server != claim_.origin && !has_ended_);
  const bool is_first = std::exchange(last_auditor_, server) == kNoSite;
  if (!is_first && options_.on_damage && !claim_.task.inputs.is_intact()) {
    return options_.on_damage();  // Every site drops such a message.
  }
  Start start{.purpose = get_purpose(),
              .attempt = claim_.attempt,
              .module_digest = claim_.task.module_digest,
              .inputs = {.rest = claim_.task.inputs},
              .terms = AuditTerms{{claim_.origin, options_.microthread, options_.effect_bits},
                                  claim_.microthread_name,
                                  claim_.task.run_time_ns,
                                  options_.input_digest,
                                  claim_.result_digest}};
  if (is_first && !has_small_inputs() && server == placer_.find_working_backup(options_.shard)) {
    start.terms->shard = options_.shard;
    options_.insert_references(start);
  }
  if (start.inputs.rest.get_byte_count() > kMaxPromptInputBytes) {
    awaited_start_count_ = std::max(awaited_start_count_, kLargeInputBackoffShift);
  }
  remote_.start_run(server, std::move(start));
  if (is_awaited_) {
    start_timer_.start(compute_reply_time() * (1U << std::min(awaited_start_count_++, kMaxBackoffShift)),
                       [this] { start_next_run(); });
  }
}

void RemoteAudit::handle_completion(SiteId server, std::vector<uint64_t> digests, std::optional<Message> /*result*/) {
  NEAP_ASSERT(server != claim_.origin);
  excluded_sites_.insert(server);
  if (!digests.empty() || excluded_sites_.size() > kMaxFailedSiteCount) {
    has_ended_ = true;
    const auto on_end = options_.on_end;
    return on_end(digests.empty() ? kNoDigest : digests.front());
  }
  request_run();
  handle_view_change();
}

void RemoteAudit::handle_loss(SiteId server) {
  if (remote_.get_run_count() == (remote_.has_run(slow_auditor_) ? 1 : 0)) {
    const bool is_prompt = !is_working_site(placer_.get_view(), server) || (is_long(get_run_time()) && !is_awaited_);
    const Duration delay = is_prompt ? parameters::audit_offer_interval
                                     : kMinRetryDelay * (1U << std::min(loss_count_++, kMaxBackoffShift));
    start_timer_.start(delay, [this] { request_run(); });
  }
}

void RemoteAudit::handle_view_change() {
  const bool had_auditor =
      std::exchange(has_auditor_, placer_.find_next_working_site(kNoSite, excluded_sites_) != kNoSite);
  if (!had_auditor && has_auditor_ && is_awaited_) {
    request_run();
  } else if (had_auditor && !has_auditor_ && options_.on_auditor_loss) {
    options_.on_auditor_loss();
  }
}

}  // namespace neap
