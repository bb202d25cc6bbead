#include "platform/simulation/simulator.h"

#include <bit>

#include "base/assert.h"
#include "base/hash.h"

namespace neap {
namespace {

constexpr int64_t kStartUnixTimeMs = 1'800'000'000'000;
constexpr uint64_t kTraceMultiplier = 0x9e3779b97f4a7c15;
constexpr int kTraceRotation = 29;

}  // namespace

Simulator::Simulator(uint64_t seed) : random_(seed) {}

Simulator::~Simulator() {
  // Closing a socket reads its peer's host, so all processes end before any host is destroyed.
  for (const auto& host : hosts_) {
    host->cut_power();
  }
}

SimulatedHost& Simulator::add_host(const Address& address, const HostOptions& options) {
  NEAP_ASSERT(!hosts_by_address_.contains(address));
  hosts_.push_back(std::make_unique<SimulatedHost>(*this, hosts_.size(), address, options));
  hosts_by_address_.emplace(address, hosts_.back().get());
  return *hosts_.back();
}

SimulatedHost* Simulator::find_host(const Address& address) {
  const auto entry = hosts_by_address_.find(address);
  return entry == hosts_by_address_.end() ? nullptr : entry->second;
}

void Simulator::run_for(Duration duration) {
  const TimePoint deadline = compute_deadline(now_, duration);
  while (run_next_event(deadline)) {
  }
}

bool Simulator::run_until(const std::function<bool()>& predicate, Duration timeout) {
  const TimePoint deadline = compute_deadline(now_, timeout);
  while (!predicate()) {
    if (!run_next_event(deadline)) {
      return predicate();
    }
  }
  return true;
}

bool Simulator::run_next_event(TimePoint deadline) {
  run_fault_point_hook();  // A test may have called into a process directly.
  now_ = std::min(timers_.find_next_deadline().value_or(deadline), deadline);
  Callback callback = timers_.take_expired_callback(now_);
  if (!callback) {
    return false;
  }
  callback();
  run_fault_point_hook();
  return true;
}

int64_t Simulator::get_unix_time_ms() const {
  return kStartUnixTimeMs + std::chrono::floor<std::chrono::milliseconds>(now_.time_since_epoch()).count();
}

Duration Simulator::generate_duration(Duration maximum) {
  NEAP_ASSERT(maximum >= Duration::zero());
  return Duration(generate_random() % (static_cast<uint64_t>(maximum.count()) + 1));
}

EventLoop::TimerId Simulator::schedule_timer(Duration delay, Callback callback) {
  return timers_.add_timer(compute_deadline(now_, delay), std::move(callback));
}

void Simulator::block_link(const SimulatedHost& sender, const SimulatedHost& receiver) {
  blocked_links_.emplace(sender.get_index(), receiver.get_index());
  get_host(sender.get_index()).logger_.info("fault: link to {} blocked", receiver.get_address());
}

void Simulator::unblock_link(const SimulatedHost& sender, const SimulatedHost& receiver) {
  blocked_links_.erase({sender.get_index(), receiver.get_index()});
  get_host(sender.get_index()).logger_.info("fault: link to {} unblocked", receiver.get_address());
}

bool Simulator::is_link_blocked(const SimulatedHost& sender, const SimulatedHost& receiver) const {
  return blocked_links_.contains({sender.get_index(), receiver.get_index()});
}

void Simulator::partition_hosts(const std::vector<SimulatedHost*>& side) {
  for (const auto& outside : hosts_) {
    if (std::ranges::find(side, outside.get()) != side.end()) {
      continue;
    }
    for (const SimulatedHost* inside : side) {
      block_link(*inside, *outside);
      block_link(*outside, *inside);
    }
  }
}

void Simulator::heal_network() {
  while (!blocked_links_.empty()) {
    const auto [sender_index, receiver_index] = *blocked_links_.begin();
    unblock_link(get_host(sender_index), get_host(receiver_index));
  }
}

uint64_t Simulator::get_fault_point_count(std::string_view name) const {
  const auto entry = fault_point_counts_.find(name);
  return entry == fault_point_counts_.end() ? 0 : entry->second;
}

void Simulator::add_to_trace(uint64_t value) {
  trace_hash_ = (std::rotl(trace_hash_, kTraceRotation) ^ value) * kTraceMultiplier + 1;
}

void Simulator::record_fault_point(SimulatedHost& host, std::string_view name) {
  auto entry = fault_point_counts_.find(name);
  if (entry == fault_point_counts_.end()) {
    entry = fault_point_counts_.emplace(name, 0).first;
  }
  ++entry->second;
  add_to_trace(hash_text(name).low);
  host.logger_.trace("fault point {}", name);
  if (fault_point_hook_) {
    reached_fault_points_.emplace_back(&host, entry->first);
  }
}

void Simulator::run_fault_point_hook() {
  while (!reached_fault_points_.empty()) {
    for (const auto& [host, name] : std::exchange(reached_fault_points_, {})) {
      // The hook may replace itself.
      if (const auto hook = fault_point_hook_) {
        (*hook)(*host, name);
      }
    }
  }
}

void Simulator::set_fault_point_hook(FaultPointHook hook) {
  fault_point_hook_ = hook ? std::make_shared<FaultPointHook>(std::move(hook)) : nullptr;
}

}  // namespace neap
