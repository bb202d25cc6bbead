// When and where faults are injected. The faults themselves are in fault_kinds.cpp.
#include "faults/fault_injector.h"

namespace neap::faults {

using namespace std::chrono_literals;

FaultInjector::FaultInjector(SimulatedCluster& cluster, InvariantMonitor& monitor, Counters& counters,
                             Counters& aimed_counts, uint64_t seed, bool is_disk_loss_unlimited)
    : cluster_(cluster),
      simulator_(cluster.get_simulator()),
      monitor_(monitor),
      counters_(counters),
      aimed_counts_(aimed_counts),
      random_(seed),
      supervisor_(cluster, monitor, counters, random_.draw_bits(), is_disk_loss_unlimited),
      healthy_options_(cluster.get_host(0).get_options()),
      max_site_count_(cluster.get_site_count() + 4),
      max_fault_duration_(random_.draw_value<Duration>({100ms, 3s, 8s, 8s, 25s})),
      aim_probability_(random_.draw_value({0.0, 0.04, 0.15, 0.4})),
      max_aimed_count_(random_.draw_value({1, 1, 2, 6})) {
  const std::span<const FaultKind> kinds = list_fault_kinds();
  for (size_t count = random_.draw_count(1, 8); count > 0; --count) {
    kinds_.push_back(kinds[random_.draw_index(kinds.size())]);
  }
  RandomSource worker_random(~seed);
  for (const FaultKind& kind : list_worker_fault_kinds()) {
    if (worker_random.draw_chance(0.15)) {
      kinds_.push_back(kind);
    }
  }
  if (is_disk_loss_unlimited) {
    kinds_.insert(kinds_.end(), 1 + kinds_.size() / 2, *std::ranges::find(kinds, "disk_loss", &FaultKind::name));
  }
  if (random_.draw_chance(0.03)) {
    // Longer than the grace periods after which a shard is lost, and a site is removed.
    max_fault_duration_ = random_.draw_value<Duration>({4min, 4min, 11min});
    is_shard_loss_permitted_ = true;
  }
}

void FaultInjector::enable_disk_withdrawals() {
  kinds_.insert(kinds_.end(), kinds_.size(),
                {"stalled_disk", ProcessEffect::kNone, &FaultInjector::report_stalled_disk});
}

void FaultInjector::inject_random_fault() { inject_fault(draw_site()); }

void FaultInjector::handle_fault_point(const SimulatedHost& host, std::string_view name) {
  if (is_healed_) {
    return;
  }
  // Each fault point is as likely a target as any other, however often it is reached.
  const auto draw_countdown = [this](double probability) {
    return random_.draw_chance(probability) ? random_.draw_count(1, random_.draw_value({1, 4, 16, 100})) : 0;
  };
  auto entry = countdowns_.find(absl::string_view(name.data(), name.size()));
  if (entry == countdowns_.end()) {
    entry = countdowns_.emplace(name, draw_countdown(aim_probability_)).first;
  }
  if (entry->second == 0 || --entry->second > 0 ||
      ++aimed_counts_by_group_[std::string(name.substr(0, name.find('.')))] > max_aimed_count_) {
    return;
  }
  entry->second = draw_countdown(0.5);
  ++aimed_counts_[std::string(name)];
  const size_t site_index = monitor_.get_site_index(host);
  cluster_.get_host(site_index).get_logger().info("fault: aimed at {}", name);
  const size_t index = random_.draw_chance(0.75) ? site_index : draw_partner(site_index);
  if (random_.draw_chance(0.5)) {
    inject_fault(index);
  } else {
    // The step's batch and messages are then under way.
    simulator_.schedule_timer(random_.draw_duration(50us, 10ms), [this, index] { inject_fault(index); });
  }
}

bool FaultInjector::is_effect_covered(ProcessEffect effect) const {
  const auto can_delay_voters = [](const FaultKind& kind) {
    return (kind.effect == ProcessEffect::kNone && kind.name != "joins") || kind.name.starts_with("pause");
  };
  return effect == ProcessEffect::kNone || !supervisor_.is_repairing_loss() ||
         (effect == ProcessEffect::kGracefulExit && std::ranges::none_of(kinds_, can_delay_voters));
}

void FaultInjector::inject_fault(size_t index) {
  const FaultKind& kind = kinds_[random_.draw_index(kinds_.size())];
  if (!is_healed_ && is_effect_covered(kind.effect)) {
    is_shard_loss_permitted_ |= kind.effect == ProcessEffect::kCrash;
    cluster_.get_host(index).get_logger().info("fault: injecting {}", kind.name);
    ++counters_[fmt::format("fault.{}", kind.name)];
    (this->*kind.inject)(index);
  }
}

Duration FaultInjector::draw_fault_duration() {
  const Duration minimum = random_.draw_chance(0.3) ? max_fault_duration_ * 15 / 16 : 1ms;
  const Duration duration = random_.draw_duration(minimum, max_fault_duration_);
  last_undo_time_ = std::max(last_undo_time_, simulator_.get_time() + duration);
  return duration;
}

size_t FaultInjector::draw_partner(size_t index) {
  // The partners in catalog shards would otherwise outnumber those in work shards.
  const ShardKind kind = random_.draw_value(
      {ShardKind::kCatalog, ShardKind::kDurable, ShardKind::kRecomputable, ShardKind::kRecomputable});
  std::vector<size_t> partners;
  for (const auto& [shard, config] : monitor_.get_newest_view().shards) {
    const auto primary = monitor_.find_site_index(config.primary.site);
    const auto backup = monitor_.find_site_index(config.backup.site);
    if (config.kind == kind && primary && backup && (primary == index || backup == index)) {
      partners.push_back(primary == index ? *backup : *primary);
    }
  }
  return partners.empty() ? index : partners[random_.draw_index(partners.size())];
}

void FaultInjector::heal_cluster() {
  is_healed_ = true;
  cluster_.get_host(0).get_logger().info("fault: all faults end");
  simulator_.heal_network();
  for (size_t index = 0; index < cluster_.get_site_count(); ++index) {
    SimulatedHost& host = cluster_.get_host(index);
    host.resume_process();
    host.set_options(healthy_options_);
    host.get_disk().is_full = false;
    if (cluster_.is_running(index)) {
      cluster_.get_site(index).set_disk_stalled(false);
    }
  }
  supervisor_.restart_all_sites();
}

}  // namespace neap::faults
