#include "membership/seed_dialer.h"

#include <fmt/format.h>

#include "membership/routing_messenger.h"

namespace neap {
namespace {

constexpr size_t kSeedsPerAttempt = 8;
constexpr Duration kMinDialInterval = std::chrono::milliseconds(200);
/// While all sites wait for a slow leader, a seed receives at most 100 Hellos a second from them.
constexpr Duration kDialIntervalPerSite = std::chrono::milliseconds(10);
constexpr Duration kMinRedialInterval = std::chrono::seconds(2);
/// A seed receives two idle redials a second, whatever the size of the cluster.
constexpr Duration kRedialIntervalPerSite = std::chrono::milliseconds(500);

}  // namespace

SeedDialer::SeedDialer(Platform& platform, std::vector<Address> seed_addresses, const View& view,
                       SiteTransport& transport)
    : platform_(platform),
      seed_addresses_(std::move(seed_addresses)),
      view_(view),
      transport_(transport),
      next_seed_index_(platform.loop.generate_random()),
      next_voter_index_(platform.loop.generate_random()),
      last_dialed_site_(platform.loop.generate_random()),
      redial_timer_(platform.loop) {
  platform_.network.add_disconnect_handler(
      [this](const Address& address, DisconnectReason /*reason*/, const std::string& detail) {
        dial_times_.erase(address);
        if (view_.number == 0 && std::ranges::find(seed_addresses_, address) != seed_addresses_.end()) {
          last_error_ = fmt::format(" ({}: {})", address, detail);
        }
      });
  if (!seed_addresses_.empty()) {
    schedule_redial();
  }
}

void SeedDialer::dial_members() {
  if (view_.number == 0 || platform_.network.is_overloaded()) {
    return;
  }
  dial_address(view_.sites.at(view_.voters[next_voter_index_++ % view_.voters.size()]).address);
  const SiteInfo& info = find_ring_successor(view_, last_dialed_site_);
  last_dialed_site_ = info.process.site;
  dial_address(info.address);
}

bool SeedDialer::accepts_dialer(const Address& address) const {
  return std::ranges::count(seed_addresses_, address) > 0 || seed_addresses_.size() <= (has_local_seed_ ? 1U : 0U);
}

std::string SeedDialer::describe_seeds() const {
  return seed_addresses_.empty() ? "no seed address of another site was given"
                                 : fmt::format("no answer from {}{}", fmt::join(seed_addresses_, ", "), last_error_);
}

void SeedDialer::dial_seeds() {
  const TimePoint now = platform_.loop.get_time();
  if (view_.number == 0 && dial_times_.size() == 1 && now - dial_times_.begin()->second < kMinDialInterval) {
    return;
  }
  const size_t count = std::exchange(has_dialed_, true) && view_.number == 0 ? kSeedsPerAttempt : 1;
  for (size_t index = 0; index < std::min(count, seed_addresses_.size()); ++index) {
    const Address& address = seed_addresses_[next_seed_index_++ % seed_addresses_.size()];
    const auto [entry, is_first_dial] = dial_times_.try_emplace(address, now);
    if (is_first_dial || now - entry->second >= kMinDialInterval + kDialIntervalPerSite * std::ssize(view_.sites)) {
      entry->second = now;
      dial_address(address);
    }
  }
}

void SeedDialer::dial_address(const Address& address) {
  transport_.send_to_address(address, kNoSite, encode_membership_message(Hello{}));
}

void SeedDialer::schedule_redial() {
  // The random part keeps sites that started together from dialling together.
  const auto spread = static_cast<uint64_t>((2 * kRedialIntervalPerSite).count()) * (view_.sites.size() + 1);
  redial_timer_.start(kMinRedialInterval + Duration(platform_.loop.generate_random() % spread), [this] {
    dial_seeds();
    schedule_redial();
  });
}

}  // namespace neap
