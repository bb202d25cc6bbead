#include "faults/fault_injector.h"
#include "faults/stored_records.h"
#include "membership/quarantine.h"
#include "platform/cache_files.h"

namespace neap::faults {
namespace {

/// Damages one cached body in two. Most get matching checksums, as a misdirected write would leave them.
void corrupt_cache_files(SimulatedDisk& disk) {
  for (auto& [name, contents] : disk.files) {
    if (const Uid hash = hash_text(name); name.starts_with(kCacheFilePrefix) && hash.high % 2 == 0) {
      contents = hash.high % 8 == 0 ? contents.clone_storage() : Buffer::copy_from(contents.as_span());
      flip_bit(contents, hash.low);
      contents.add_checksums();
    }
  }
}

}  // namespace

using namespace std::chrono_literals;

std::span<const FaultInjector::FaultKind> FaultInjector::list_fault_kinds() {
  using Self = FaultInjector;
  using enum ProcessEffect;
  static constexpr FaultKind kKinds[] = {
      {"crash", kCrash, &Self::crash_site},
      {"power_loss", kCrash, &Self::cut_power},
      {"replica_pair_crash", kCrash, &Self::crash_replica_pair},
      {"total_power_loss", kCrash, &Self::cut_all_power},
      {"all_but_one_crash", kCrash, &Self::crash_other_sites},
      {"pause_and_primary_crash", kCrash, &Self::pause_backup_and_crash_primary},
      {"all_but_one_leave", kGracefulExit, &Self::stop_other_sites},
      {"leave", kGracefulExit, &Self::stop_site},
      {"overlapping_leaves", kGracefulExit, &Self::stop_some_sites},
      {"total_leave", kGracefulExit, &Self::stop_all_sites},
      {"joins", kNone, &Self::add_sites},
      {"pause", kNone, &Self::pause_site},
      {"isolation", kNone, &Self::isolate_site},
      {"replica_pair_isolation", kNone, &Self::isolate_replica_pair},
      {"two_way_partition", kNone, &Self::split_network},
      {"one_way_partition", kNone, &Self::block_one_direction},
      {"partial_partition", kNone, &Self::block_some_links},
      {"connection_reset", kNone, &Self::reset_connections},
      {"slow_link", kNone, &Self::slow_link},
      {"clock_skew", kNone, &Self::skew_clock},
      {"slow_disk", kNone, &Self::slow_disk},
      {"memory_pressure", kNone, &Self::exhaust_memory},
      {"full_disk", kCrash, &Self::fill_disk},
      {"corrupt_disk", kCrash, &Self::corrupt_disk},
      // Damage in both replicas can lose a recomputable shard, and damage on the way to the disk ends the site.
      {"record_corruption", kCrash, &Self::corrupt_records},
      {"task_value_corruption", kCrash, &Self::corrupt_task_value},
      {"old_disk", kCrash, &Self::restore_old_disk},
      {"disk_loss", kCrash, &Self::lose_disk},
      {"cloned_disk", kCrash, &Self::clone_disk},
      {"duplicate_address", kCrash, &Self::duplicate_address},
      {"address_swap", kCrash, &Self::swap_addresses},
  };
  return kKinds;
}

std::span<const FaultInjector::FaultKind> FaultInjector::list_worker_fault_kinds() {
  static constexpr FaultKind kKinds[] = {
      {"killed_workers", ProcessEffect::kNone, &FaultInjector::kill_workers},
      {"stalled_workers", ProcessEffect::kNone, &FaultInjector::stall_workers},
      {"slow_workers", ProcessEffect::kNone, &FaultInjector::slow_workers},
  };
  return kKinds;
}

void FaultInjector::inject_on_sites(void (FaultInjector::*inject)(size_t index), double probability,
                                    size_t spared_index) {
  for (size_t index = 0; index < cluster_.get_site_count(); ++index) {
    if (index != spared_index && random_.draw_chance(probability)) {
      (this->*inject)(index);
    }
  }
}

void FaultInjector::crash_site(size_t index) {
  cluster_.kill_site(index);
  supervisor_.set_downtime(index, draw_fault_duration());
}

void FaultInjector::cut_power(size_t index) {
  corrupt_cache_files(cluster_.get_host(index).get_disk());
  cluster_.get_host(index).cut_power();
  supervisor_.set_downtime(index, draw_fault_duration());
}

void FaultInjector::crash_replica_pair(size_t index) {
  crash_site(draw_partner(index));
  crash_site(index);
}

void FaultInjector::cut_all_power(size_t /*index*/) { inject_on_sites(&FaultInjector::cut_power, 1); }

void FaultInjector::crash_other_sites(size_t index) { inject_on_sites(&FaultInjector::crash_site, 1, index); }

void FaultInjector::stop_other_sites(size_t index) { inject_on_sites(&FaultInjector::stop_site, 1, index); }

void FaultInjector::stop_site(size_t index) {
  if (cluster_.is_running(index)) {
    cluster_.stop_site(index);
    supervisor_.set_downtime(index, draw_fault_duration());
  }
}

void FaultInjector::stop_some_sites(size_t index) {
  stop_site(index);
  stop_site(draw_partner(index));
  inject_on_sites(&FaultInjector::stop_site, 0.3);
}

void FaultInjector::stop_all_sites(size_t /*index*/) {
  const Duration spread = random_.draw_duration(10us, 1s);
  for (size_t index = 0; index < cluster_.get_site_count(); ++index) {
    simulator_.schedule_timer(random_.draw_duration(spread / 10, spread), [this, index] {
      if (!is_healed_ && is_effect_covered(ProcessEffect::kGracefulExit)) {
        stop_site(index);
      }
    });
  }
}

void FaultInjector::add_sites(size_t /*index*/) {
  for (size_t count = random_.draw_count(1, 3); count > 0 && cluster_.get_site_count() < max_site_count_; --count) {
    cluster_.add_site();
  }
}

void FaultInjector::pause_site(size_t index) {
  SimulatedHost& host = cluster_.get_host(index);
  host.pause_process();
  schedule_undo([&host] { host.resume_process(); });
}

void FaultInjector::block_links(
    const std::function<bool(const SimulatedHost& sender, const SimulatedHost& receiver)>& is_blocked,
    Duration min_duration) {
  std::vector<std::pair<const SimulatedHost*, const SimulatedHost*>> links;
  const size_t host_count = simulator_.get_host_count();
  for (size_t link = 0; link < host_count * host_count; ++link) {
    const SimulatedHost& sender = simulator_.get_host(link / host_count);
    const SimulatedHost& receiver = simulator_.get_host(link % host_count);
    if (&sender != &receiver && is_blocked(sender, receiver) && !simulator_.is_link_blocked(sender, receiver)) {
      simulator_.block_link(sender, receiver);
      links.emplace_back(&sender, &receiver);
    }
  }
  simulator_.schedule_timer(std::max(draw_fault_duration(), min_duration), [this, links] {
    for (const auto& [sender, receiver] : links) {
      simulator_.unblock_link(*sender, *receiver);
    }
  });
}

void FaultInjector::pause_backup_and_crash_primary(size_t index) {
  constexpr Duration kPauseDuration = 4s;  // Long enough to become suspect.
  SimulatedHost& host = cluster_.get_host(index);
  host.pause_process();
  simulator_.schedule_timer(kPauseDuration, [&host] { host.resume_process(); });
  last_undo_time_ = std::max(last_undo_time_, simulator_.get_time() + kPauseDuration);
  crash_primary_of_incomplete_backup(simulator_.get_time() + kPauseDuration);
}

void FaultInjector::crash_primary_of_incomplete_backup(TimePoint deadline) {
  if (is_healed_ || simulator_.get_time() > deadline || !is_effect_covered(ProcessEffect::kCrash)) {
    return;
  }
  for (const auto& [shard, config] : monitor_.get_newest_view().shards) {
    if (const auto index =
            config.is_backup_incomplete() ? monitor_.find_site_index(config.primary.site) : std::nullopt) {
      crash_site(*index);
      return;
    }
  }
  simulator_.schedule_timer(2ms, [this, deadline] { crash_primary_of_incomplete_backup(deadline); });
}

void FaultInjector::isolate_site(size_t index) {
  const SimulatedHost* host = &cluster_.get_host(index);
  const bool keeps_clients = random_.draw_chance(0.5);
  block_links([=](const SimulatedHost& sender, const SimulatedHost& receiver) {
    return (&sender == host || &receiver == host) &&
           (!keeps_clients || (sender.get_options().is_listening && receiver.get_options().is_listening));
  });
}

bool FaultInjector::isolate_reader(Duration duration) {
  for (const auto& [shard, config] : monitor_.get_newest_view().shards) {
    const auto primary = monitor_.find_site_index(config.primary.site);
    const auto backup = monitor_.find_site_index(config.backup.site);
    if (config.kind != ShardKind::kRecomputable || !primary || !backup || !cluster_.is_running(*primary)) {
      continue;
    }
    bool has_copy = false;
    scan_item_states(cluster_.get_site(*primary).get_replica_manager(), shard,
                     [&has_copy](std::string_view /*key*/, const ItemId& id, const ItemState& state) {
                       has_copy |= id.kind == ItemKind::kNamed && state.shared_permission.has_value();
                     });
    if (has_copy) {
      isolate_pair(*primary, *backup, duration);
      ++counters_["fault.reader_isolation"];
      return true;
    }
  }
  return false;
}

void FaultInjector::interrupt_checkpointed_program(Duration duration) {
  const View& view = monitor_.get_newest_view();
  if (view.program_homes->empty() || !is_effect_covered(ProcessEffect::kCrash)) {
    return;
  }
  is_shard_loss_permitted_ = true;
  ++counters_["fault.outage_after_checkpoint"];
  const ShardConfig& home = view.shards.at(view.program_homes->begin()->second.shard);
  const auto primary = monitor_.find_site_index(home.primary.site);
  const auto backup = monitor_.find_site_index(home.backup.site);
  if (!primary || !backup || random_.draw_chance(0.5)) {
    (this->*random_.draw_value({&FaultInjector::crash_replica_pair, &FaultInjector::cut_all_power}))(draw_site());
  } else if (random_.draw_chance(0.5)) {
    isolate_pair(*primary, *backup, duration);
  } else {
    for (const size_t index : {*primary, *backup}) {
      cluster_.kill_site(index);
      supervisor_.set_downtime(index, duration);
    }
  }
}

void FaultInjector::isolate_replica_pair(size_t index) { isolate_pair(index, draw_partner(index)); }

void FaultInjector::isolate_pair(size_t first_index, size_t second_index, Duration min_duration) {
  const std::set side{cluster_.get_host(first_index).get_index(), cluster_.get_host(second_index).get_index()};
  block_links(
      [&side](const SimulatedHost& sender, const SimulatedHost& receiver) {
        return side.contains(sender.get_index()) != side.contains(receiver.get_index()) &&
               sender.get_options().is_listening && receiver.get_options().is_listening;
      },
      min_duration);
}

void FaultInjector::split_network(size_t /*index*/) {
  block_links([sides = random_.draw_bits()](const SimulatedHost& sender, const SimulatedHost& receiver) {
    return (sides >> sender.get_index() % 64 ^ sides >> receiver.get_index() % 64) % 2 == 1;
  });
}

void FaultInjector::block_one_direction(size_t index) {
  const SimulatedHost* host = &cluster_.get_host(index);
  block_links(
      [host, is_outgoing = random_.draw_chance(0.5)](const SimulatedHost& sender, const SimulatedHost& receiver) {
        return (is_outgoing ? &sender : &receiver) == host;
      });
}

void FaultInjector::block_some_links(size_t index) {
  const std::set pair{cluster_.get_host(index).get_index(), cluster_.get_host(draw_partner(index)).get_index()};
  const double probability = random_.draw_value({0.0, 0.1, 0.3});
  block_links([&](const SimulatedHost& sender, const SimulatedHost& receiver) {
    return (pair.contains(sender.get_index()) && pair.contains(receiver.get_index())) ||
           random_.draw_chance(probability);
  });
}

void FaultInjector::reset_connections(size_t index) {
  for (size_t peer = 0; peer < simulator_.get_host_count(); ++peer) {
    if (random_.draw_chance(0.7)) {
      cluster_.get_host(index).reset_connections(simulator_.get_host(peer));
    }
  }
}

void FaultInjector::degrade_host(size_t index, const HostOptions& options) {
  SimulatedHost& host = cluster_.get_host(index);
  host.set_options(options);
  schedule_undo([this, &host] { host.set_options(healthy_options_); });
}

void FaultInjector::slow_link(size_t index) {
  HostOptions options = cluster_.get_host(index).get_options();
  options.latency = random_.draw_duration(1ms, 300ms);
  options.jitter = random_.draw_duration(1ms, 300ms);
  options.link_mbit = random_.draw_value({1, 10, 100});
  degrade_host(index, options);
}

void FaultInjector::skew_clock(size_t index) {
  HostOptions options = cluster_.get_host(index).get_options();
  options.clock_rate = random_.draw_value({0.05, 0.5, 0.99, 1.01, 2.0, 20.0});
  is_shard_loss_permitted_ |= options.clock_rate > 2;
  options.clock_offset = random_.draw_duration(1ms, 24h);
  options.clock_offset *= random_.draw_value({-1, 1});
  degrade_host(index, options);
}

void FaultInjector::slow_disk(size_t index) {
  HostOptions options = cluster_.get_host(index).get_options();
  options.sync_latency = random_.draw_duration(10ms, 200ms);
  degrade_host(index, options);
}

// The disk is only slow, since a simulated sync cannot end early when the fault does.
void FaultInjector::report_stalled_disk(size_t index) {
  const auto set_stalled = [this, index](bool is_stalled) {
    if (cluster_.is_running(index)) {
      cluster_.get_site(index).set_disk_stalled(is_stalled);
    }
  };
  slow_disk(index);
  set_stalled(true);
  schedule_undo(std::bind_front(set_stalled, false));
}

void FaultInjector::exhaust_memory(size_t index) {
  HostOptions options = cluster_.get_host(index).get_options();
  options.limits.max_channel_bytes = 0;
  options.is_full = true;
  degrade_host(index, options);
}

void FaultInjector::break_workers(size_t index, WorkerFault fault) {
  broken_workers_[index] = {fault, random_.draw_value({0.1, 1.0, 1.0})};
  // One site may stay broken for good, and all programs must finish nevertheless.
  if (broken_workers_.size() > 1 || random_.draw_chance(0.5)) {
    schedule_undo([this, index] { broken_workers_.erase(index); });
  }
}

WorkerFault FaultInjector::select_worker_fault(size_t index, const Task& task) {
  // After one more, a program is rightly blamed if its task has failed on several sites.
  constexpr uint32_t kMaxFailureCount = 7;
  const auto broken = broken_workers_.find(index);
  if (broken == broken_workers_.end() || !random_.draw_chance(broken->second.probability)) {
    return {};
  }
  const WorkerFault fault = broken->second.fault;
  const View& view = cluster_.get_site(index).get_view();
  const SiteId broken_site = cluster_.get_site(index).get_report().process.site;
  // No program can finish if the only workers are broken.
  const bool is_only_site = is_healed_ && std::ranges::none_of(view.sites, [&](const auto& entry) {
                              return entry.first != broken_site && entry.second.is_live() &&
                                     entry.second.worker_count > 0 && !is_quarantined(view, entry.first);
                            });
  if (is_only_site || fault.kind == WorkerFault::Kind::kNone) {
    return is_only_site ? WorkerFault() : fault;
  }
  std::multiset<SiteId>& sites = failure_sites_[{task.program, task.frame}];
  sites.insert(broken_site);
  return sites.size() > kMaxFailureCount && sites.count(broken_site) < sites.size() ? WorkerFault() : fault;
}

void FaultInjector::fill_disk(size_t index) {
  SimulatedDisk& disk = cluster_.get_host(index).get_disk();
  disk.is_full = true;
  supervisor_.set_downtime(index, draw_fault_duration());
  schedule_undo([&disk] { disk.is_full = false; });
}

void FaultInjector::corrupt_disk(size_t index) {
  cluster_.get_host(index).get_disk().is_corrupt = true;
  cut_power(index);
}

void FaultInjector::corrupt_records(size_t index) {
  corrupt_cache_files(cluster_.get_host(index).get_disk());
  std::vector<Buffer> parts =
      cluster_.is_running(index) ? list_record_parts(cluster_.get_site(index)) : std::vector<Buffer>();
  const size_t min_size = random_.draw_value({1, 32, 1024, 1024});
  std::erase_if(parts, [min_size](const Buffer& part) { return part.size() < min_size; });
  for (size_t count = parts.empty() ? 0 : random_.draw_value({1, 1, 4, 50}); count > 0; --count) {
    const Buffer& part = parts[random_.draw_index(parts.size())];
    flip_bit(part, random_.draw_bits());
    supervisor_.postpone_disk_loss();
  }
}

void FaultInjector::corrupt_task_value(size_t /*index*/) {
  using enum TaskValueObserver::Role;
  corrupted_roles_.insert(random_.draw_value({kArguments, kToken, kItem, kWrittenItem, kSentToken, kDelta, kOutput}));
}

void FaultInjector::handle_task_value(TaskValueObserver::Role role, const Buffer& value) {
  if (corrupted_roles_.erase(role) > 0 && !is_healed_ && is_effect_covered(ProcessEffect::kCrash)) {
    flip_bit(value, random_.draw_bits());
    supervisor_.postpone_disk_loss();
  }
}

void FaultInjector::restore_old_disk(size_t index) {
  supervisor_.restore_old_disk(index);
  // An old disk is most dangerous when no live process knows better.
  (this->*random_.draw_value(
              {&FaultInjector::crash_site, &FaultInjector::crash_replica_pair, &FaultInjector::cut_all_power}))(index);
}

void FaultInjector::swap_addresses(size_t index) {
  const size_t other_index = draw_partner(index);
  supervisor_.swap_disks(index, other_index);
  crash_site(index);
  crash_site(other_index);
}

void FaultInjector::lose_disk(size_t index) {
  const size_t partner = draw_partner(index);
  supervisor_.set_downtime(index, draw_fault_duration());
  supervisor_.lose_disk(index);
  if (random_.draw_chance(0.5)) {
    supervisor_.lose_disk(partner);
  }
}

}  // namespace neap::faults
