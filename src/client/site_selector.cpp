#include "client/site_selector.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "base/assert.h"

namespace neap {
namespace {

using client_protocol::Readiness;

constexpr Duration kMinPingInterval = SiteSelector::kTickInterval / 2;
constexpr Duration kRefreshInterval = std::chrono::seconds(1);
constexpr uint32_t kMaxSilentTickCount = 160;
/// How long silent seeds may delay the report that another seed rejected the client.
constexpr uint32_t kRejectionTickCount = 20;
constexpr Duration kSeedTimeout = std::chrono::milliseconds(250);
constexpr Duration kSeedCheckInterval = std::chrono::seconds(10);
constexpr size_t kMaxCheckedSeedCount = 16;
constexpr size_t kMaxMemberCount = 64;
constexpr size_t kMaxDescribedCandidateCount = 3;

}  // namespace

SiteSelector::SiteSelector(EventLoop& loop, Network& network, const std::vector<Address>& seed_addresses)
    : loop_(loop), network_(network), member_sample_seed_(loop.generate_random()) {
  NEAP_ASSERT(!seed_addresses.empty());
  for (const Address& address : seed_addresses) {
    if (find_candidate(address) == nullptr) {
      candidates_.push_back({.address = address});
    }
  }
  seed_count_ = candidates_.size();
}

int64_t SiteSelector::get_site_unix_time_ms() const {
  return pong_unix_time_ms_ + (loop_.get_time() - pong_time_) / std::chrono::milliseconds(1);
}

bool SiteSelector::awaits_unlisted_seeds() const {
  return seed_check_time_ && loop_.get_time() < seed_deadline_ &&
         std::ranges::any_of(candidates_, &Candidate::is_awaited);
}

std::string SiteSelector::describe_problem() const {
  if (!selected_address_.empty()) {
    if (is_selected_site_silent() || readiness_ == Readiness::kReady) {
      return fmt::format("site {} has not answered", selected_address_);
    }
    return fmt::format("site {} {}", selected_address_, readiness_reason_);
  }
  std::vector<std::string> failures;
  for (const Candidate& candidate : candidates_) {
    if (failures.size() == kMaxDescribedCandidateCount) {
      failures.push_back(fmt::format("and {} more", candidates_.size() - failures.size()));
      break;
    }
    failures.push_back(
        fmt::format("{}: {}", candidate.address, candidate.failure.empty() ? "no response" : candidate.failure));
  }
  return fmt::format("no site is reachable ({})", fmt::join(failures, "; "));
}

std::optional<std::string> SiteSelector::find_rejection() const {
  if (!selected_address_.empty()) {
    return std::nullopt;
  }
  const auto seeds = std::span(candidates_).first(seed_count_);
  const auto rejecting_seed = std::ranges::find_if(seeds, &Candidate::has_rejected);
  // A key that has worked is not wrong because some other cluster now listens on a few of the addresses.
  const auto rejection_count = std::ranges::count_if(candidates_, &Candidate::has_rejected);
  if (rejecting_seed == seeds.end() || (has_reached_site_ && (!std::ranges::all_of(seeds, &Candidate::has_rejected) ||
                                                              2 * rejection_count <= std::ssize(candidates_)))) {
    return std::nullopt;
  }
  // Any other failure may be from an earlier outage.
  const bool is_any_undecided = std::ranges::any_of(candidates_, [this](const Candidate& candidate) {
    return has_reached_site_ ? !candidate.has_rejected : candidate.failure.empty();
  });
  if (is_any_undecided && silent_tick_count_ < kRejectionTickCount + candidates_.size() - seed_count_) {
    return std::nullopt;
  }
  return fmt::format("site {} rejected the connection: {}", rejecting_seed->address, rejecting_seed->failure);
}

void SiteSelector::prepare_for_call() {
  if (Candidate* selected = find_candidate(selected_address_)) {
    send_ping_if_due(*selected, kRefreshInterval);
  } else {
    probe_next_candidate();
  }
}

void SiteSelector::reconnect_while_idle() {
  const auto untried =
      std::ranges::find_if(candidates_, [](const Candidate& candidate) { return candidate.failure.empty(); });
  if (selected_address_.empty() && untried != candidates_.end()) {
    send_ping_if_due(*untried, {});
  }
}

void SiteSelector::handle_tick(std::vector<client_protocol::CallId> calls_to_explain) {
  ++silent_tick_count_;
  if (Candidate* selected = find_candidate(selected_address_)) {
    send_ping_if_due(*selected, kMinPingInterval, std::move(calls_to_explain));
  }
  if (readiness_ != Readiness::kReady || is_selected_site_silent()) {
    probe_next_candidate();
  }
}

void SiteSelector::handle_pong(const Address& sender, const client_protocol::Pong& pong) {
  Candidate* candidate = find_candidate(sender);
  if (candidate == nullptr) {
    return;
  }
  *candidate = {.address = sender, .last_ping_time = candidate->last_ping_time};
  has_reached_site_ = true;
  if (sender != selected_address_ && !selected_address_.empty()) {
    if (is_selected_site_silent()) {
      // The silence may have been congestion on the client's own link, which the next site would suffer from too.
      max_silent_tick_count_ = std::min(2 * max_silent_tick_count_, kMaxSilentTickCount);
    } else if (pong.readiness <= readiness_) {
      return;
    }
  }
  selected_address_ = sender;
  readiness_ = pong.readiness;
  readiness_reason_ = pong.reason;
  pong_unix_time_ms_ = pong.unix_time_ms;
  pong_time_ = loop_.get_time();
  silent_tick_count_ = 0;
  if (readiness_ != Readiness::kNotAdmitted) {
    ping_unlisted_seeds(pong.member_addresses);
  }
}

void SiteSelector::ping_unlisted_seeds(const std::vector<Address>& member_addresses) {
  const TimePoint now = loop_.get_time();
  if (!seed_check_time_) {
    seed_deadline_ = now + kSeedTimeout;
  } else if (now - *seed_check_time_ < kSeedCheckInterval) {
    return;
  }
  seed_check_time_ = now;
  for (size_t step = 0, ping_count = 0; step < seed_count_ && ping_count < kMaxCheckedSeedCount; ++step) {
    Candidate& seed = candidates_[next_seed_index_++ % seed_count_];
    if (seed.address != selected_address_ && std::ranges::count(member_addresses, seed.address) == 0) {
      // A seed that has not answered an earlier ping has had its time.
      seed.is_awaited = send_ping_if_due(seed, kSeedCheckInterval);
      ping_count += seed.is_awaited ? 1 : 0;
    }
  }
}

void SiteSelector::handle_disconnect(const Address& peer, DisconnectReason reason, const std::string& detail) {
  if (Candidate* candidate = find_candidate(peer)) {
    candidate->is_ping_unanswered = false;
    candidate->is_awaited = false;
    candidate->has_rejected = reason == DisconnectReason::kRejected;
    candidate->failure = detail.empty() ? "the connection failed" : detail;
  }
  if (peer == selected_address_) {
    selected_address_.clear();
    readiness_ = Readiness::kNotAdmitted;
    silent_tick_count_ = 0;
  }
}

void SiteSelector::add_members(const std::vector<Address>& addresses) {
  for (const Address& address : addresses) {
    if (find_candidate(address) != nullptr) {
      continue;
    }
    if (candidates_.size() == seed_count_ + kMaxMemberCount) {
      const auto oldest = candidates_.begin() + static_cast<ptrdiff_t>(seed_count_);
      candidates_.erase(oldest->address == selected_address_ ? oldest + 1 : oldest);
    }
    candidates_.push_back({.address = address});
  }
}

SiteSelector::Candidate* SiteSelector::find_candidate(const Address& address) {
  const auto candidate = std::ranges::find(candidates_, address, &Candidate::address);
  return candidate == candidates_.end() ? nullptr : &*candidate;
}

bool SiteSelector::send_ping_if_due(Candidate& candidate, Duration interval,
                                    std::vector<client_protocol::CallId> calls_to_explain) {
  const TimePoint now = loop_.get_time();
  if (candidate.is_ping_unanswered || (candidate.last_ping_time && now - *candidate.last_ping_time < interval)) {
    return false;
  }
  candidate.is_ping_unanswered = true;
  candidate.last_ping_time = now;
  client_protocol::send_message(
      network_, candidate.address,
      encode_client_message(client_protocol::Ping{member_sample_seed_, std::move(calls_to_explain)}));
  return true;
}

void SiteSelector::probe_next_candidate() {
  for (size_t step = 0; step < candidates_.size(); ++step) {
    const size_t index = (next_probe_index_ + step) % candidates_.size();
    if (candidates_[index].address != selected_address_ && send_ping_if_due(candidates_[index], kMinPingInterval)) {
      next_probe_index_ = index + 1;
      return;
    }
  }
}

}  // namespace neap
