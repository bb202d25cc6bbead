#include "faults/scenario.h"

#include "faults/bulk_work_check.h"
#include "faults/check_failure.h"
#include "faults/fault_injector.h"
#include "faults/faulty_site.h"
#include "faults/item_workload.h"
#include "faults/leak_check.h"
#include "faults/loss_bound_check.h"
#include "faults/placement_parameters.h"
#include "faults/program_workload.h"
#include "faults/random_parameters.h"
#include "faults/seed_range.h"
#include "faults/witness_check.h"
#include "membership/working_sites.h"
#include "parameters/contention.h"
#include "parameters/verification.h"
#include "replication/shard_health.h"
#include "simulation_support/recalling_executor.h"

namespace neap::faults {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStabilityTimeout = 2min;
constexpr Duration kCompletionTimeout = 10min;
/// How long answers are collected from a cluster that need not make progress.
constexpr Duration kObservationPeriod = 10s;

SimulatedClusterOptions draw_cluster_options(RandomSource& random, HistoryRecorder& recorder,
                                             TaskValueObserver& observer, FaultySite& faulty_site,
                                             FaultInjector* injector, bool has_bulk_work) {
  SimulatedClusterOptions options{.seed = random.draw_bits(),
                                  .site_count = random.draw_value<size_t>({2, 3, 3, 3, 4, 4, 4, 5, 5, 6, 7, 13})};
  if (random.draw_chance(0.005)) {
    options.site_count = 32;
  }
  options.host.connection_timeout = random.draw_value({1s, 10s, 10s});
  options.host.latency = random.draw_duration(20us, 3ms);
  options.host.jitter = random.draw_duration(10us, 5ms);
  options.host.link_mbit = random.draw_value({100, 1000, 1000});
  options.host.sync_latency = random.draw_duration(100us, 10ms);
  options.executor.max_task_duration = random.draw_duration(2ms, 300ms);
  options.configure_site = [seed = random.draw_bits(), is_uniform = random.draw_chance(0.6)](size_t index,
                                                                                             MembershipOptions& site) {
    if (!is_uniform) {
      RandomSource site_random(seed + index);
      site.worker_count = site_random.draw_count(index == 1 ? 0 : 1, 3);
      site.is_always_on = site_random.draw_chance(0.4);
      site.zone = site_random.draw_value({"east", "west"});
    }
  };
  RandomSource trade_off_random(~options.seed);
  options.host.trade_offs = {.ships_each_write = trade_off_random.draw_chance(0.1),
                             .moves_frames_to_items = trade_off_random.draw_chance(0.15)};
  options.host.limits.absent_element_batch_size = trade_off_random.draw_value({0, 1, 4, 1024});
  options.host.is_under_memory_pressure = trade_off_random.draw_chance(0.2);
  options.host.limits.copy_eviction_interval = {};
  options.host.limits.input_eviction_interval = 20ms;
  options.host.limits.max_backlog_frame_count = trade_off_random.draw_value({2, 8, 32768, 32768});
  options.host.limits.min_lineage_bytes = trade_off_random.draw_value({2048, 2048, 2048, 16384});
  options.host.limits.flush_run_time_per_byte = trade_off_random.draw_value<Duration>({100ns, 10us, 100us, 1ms});
  options.host.limits.permission_fan_out = trade_off_random.draw_value({2, 2, 3, 18});
  options.host.limits.max_unstaged_move_bytes = trade_off_random.draw_value({0, 1 << 27});
  options.host.limits.blocked_write_timeout = trade_off_random.draw_value<Duration>({100ms, 1s, 10s, 10s});
  options.host.trade_offs.offloads_before_spilling = trade_off_random.draw_chance(0.25);
  options.host.limits.min_staged_packet_bytes = trade_off_random.draw_value({1 << 10, 1 << 14, 1 << 21});
  options.host.limits.min_large_shard_bytes = trade_off_random.draw_value({1 << 12, 1 << 26});
  options.host.trade_offs.flushes_frequently = trade_off_random.draw_chance(0.2);
  options.host.limits.directory_block_size = trade_off_random.draw_value({1, 1, 4});
  // With the larger factor, each collection's creator is the directory of all its elements.
  options.host.limits.directory_block_size *= trade_off_random.draw_value({1, 1 << 20});
  options.host.limits.min_overlay_site_count = trade_off_random.draw_value({0, 64});
  options.host.limits.max_fused_call_time =
      options.executor.max_task_duration * trade_off_random.draw_value({1, 97, 100, 400}) / 100;
  options.host.limits.max_keyed_fusion_time =
      options.executor.max_task_duration * RandomSource(options.seed + 3).draw_value({6, 12, 32, 128});
  options.host.handshake_cpu_time = trade_off_random.draw_value<Duration>({0ms, 0ms, 4ms, 40ms});
  options.host.has_private_memory = true;
  options.host.limits.scrub_pause = trade_off_random.draw_value<Duration>({1s, 10s, 1h});
  options.host.limits.audit_fraction = RandomSource(options.seed + 1).draw_value({0.01, 0.01, 0.2});
  RandomSource loan_random(options.seed + 2);
  options.host.limits.min_loan_time = loan_random.draw_value<Duration>({500ms, 4s, 20s});
  options.host.trade_offs.replicates_received_bodies = loan_random.draw_chance(0.1);
  options.host.limits.min_body_bytes = loan_random.draw_value({1024, 2048, 4096});
  options.select_error = [&faulty_site](size_t index, const Task& task) {
    return faulty_site.select_error(index, task);
  };
  options.host.limits.max_progress_loss = RandomSource(options.seed + 2).draw_value<Duration>({300ms, 1200ms, 6s, 60s});
  trade_off_random.draw_chance(
      0.15);  // Unused; without this draw, the seeds that once failed would have other options.
  options.host.limits.placement =
      trade_off_random.draw_chance(0.7) ? &draw_placement_parameters(trade_off_random) : nullptr;
  options.host.trade_offs.withholds_unsaved_tokens = trade_off_random.draw_chance(0.1);
  options.select_worker_fault = [injector, &faulty_site](size_t index, const Task& task) {
    const WorkerFault fault = injector->select_worker_fault(index, task);
    faulty_site.record_worker_fault(task, fault);
    return fault;
  };
  options.wrap_executor = [&recorder, &observer](Executor& executor, EventLoop& /*loop*/) {
    return observer.wrap_executor(recorder.wrap_executor(executor));
  };
  if (has_bulk_work) {
    draw_bulk_work_options(random, options);
  }
  return options;
}

/// Owns a decorator and the executor that it decorates.
class ExecutorStack final : public ForwardingExecutor {
 public:
  ExecutorStack(std::unique_ptr<Executor> inner, std::unique_ptr<Executor> outer)
      : ForwardingExecutor(*outer), inner_(std::move(inner)), outer_(std::move(outer)) {}

 private:
  std::unique_ptr<Executor> inner_;
  std::unique_ptr<Executor> outer_;
};

SimulatedClusterOptions add_recalls(SimulatedClusterOptions options, uint64_t seed, ScenarioReport& report) {
  if (is_in_range(seed, SeedRange::kRecalls)) {
    options.wrap_executor = [wrap_executor = options.wrap_executor, &report](Executor& executor, EventLoop& loop) {
      // The HistoryRecorder must see a task at its submission, before any other site runs it.
      auto inner = std::make_unique<RecallingExecutor>(executor, loop, report.counters["scenario.recalled_tasks"]);
      auto outer = wrap_executor(*inner, loop);
      return std::make_unique<ExecutorStack>(std::move(inner), std::move(outer));
    };
  }
  return options;
}

bool has_active_backups(uint64_t seed) {
  return is_in_range(seed, SeedRange::kActiveBackups) || is_in_range(seed, SeedRange::kActiveBackupParameters) ||
         is_in_range(seed, SeedRange::kActiveBackupFusion);
}

std::string describe_cluster(SimulatedCluster& cluster, const View& view) {
  const auto describe_site = [&view](SiteId site) {
    const SiteInfo* info = view.find_site(site);
    return info == nullptr ? "none" : info->address + (info->is_live() ? "" : " (down)");
  };
  const auto describe_process = [&](const ProcessId& process) {
    return describe_site(process.site) + (view.has_process(process) ? "" : " (earlier process)");
  };
  std::string text = fmt::format("\n  view {} has the voters", view.number);
  for (const SiteId voter : view.voters) {
    text += ' ' + describe_site(voter);
  }
  for (size_t index = 0; index < cluster.get_site_count(); ++index) {
    if (cluster.is_running(index)) {
      Site& site = cluster.get_site(index);
      text += fmt::format("\n  site {} has view {}. {}", index, site.get_view().number, site.describe_wait());
    }
  }
  for (const auto& [shard, config] : view.shards) {
    if (const ShardHealth health = get_shard_health(view, config); health.is_under_replicated || health.is_moving) {
      text += fmt::format("\n  shard {} in epoch {} is on {} and {}, with the targets {} and {}", shard, config.epoch,
                          describe_process(config.primary), describe_process(config.backup),
                          describe_site(config.target_primary), describe_site(config.target_backup));
    }
  }
  return text;
}

class Scenario {
 public:
  Scenario(uint64_t seed, const ModuleLibrary& modules)
      : random_(seed),
        has_bulk_work_(is_in_range(seed, SeedRange::kBulkWork) || is_in_range(seed, SeedRange::kBulkTransactions)),
        has_transactions_(is_in_range(seed, SeedRange::kTransactions) ||
                          is_in_range(seed, SeedRange::kBulkTransactions)),
        has_contention_(is_in_range(seed, SeedRange::kContention)),
        has_active_backups_(has_active_backups(seed)),
        has_verified_programs_(has_active_backups_ || is_in_range(seed, SeedRange::kVerification) ||
                               is_in_range(seed, SeedRange::kVerifiedParameters)),
        has_durable_restarts_(is_in_range(seed, SeedRange::kDurableRestarts)),
        is_progress_promised_(random_.draw_chance(0.94)),
        key_count_(random_.draw_count(1, 5)),
        recorder_([this] { return simulator_.get_time(); }),
        faulty_site_(&cluster_, ~seed,
                     is_in_range(seed, SeedRange::kFalsification) || is_in_range(seed, SeedRange::kFalsifiedFusion) ||
                         has_durable_restarts_,
                     has_active_backups_ ? 0.7 : 0.2),
        witnesses_(&cluster_, report_.counters),
        cluster_(add_witnesses(add_recalls(
            draw_cluster_options(random_, recorder_, task_values_, faulty_site_, &injector_, has_bulk_work_), seed,
            report_))),
        simulator_(cluster_.get_simulator()),
        monitor_(cluster_, report_.counters),
        injector_(cluster_, monitor_, report_.counters, report_.aimed_counts, random_.draw_bits(),
                  !is_progress_promised_),
        generator_(modules, recorder_, random_.draw_bits(), cluster_.get_site_count(), key_count_),
        programs_(cluster_, report_.counters,
                  [this](const ProgramUid& program, std::string_view reason) {
                    return faulty_site_.is_valid_refusal(program, reason, monitor_.get_newest_view());
                  }),
        items_{cluster_, recorder_, random_.draw_bits(), random_.draw_count(0, 4), key_count_} {
    if (is_in_range(seed, SeedRange::kReadShapes)) {
      generator_.select_read_shapes();
    }
    if (is_in_range(seed, SeedRange::kDiskWithdrawals)) {
      injector_.enable_disk_withdrawals();
    }
    if (is_in_range(seed, SeedRange::kFusion) || is_in_range(seed, SeedRange::kActiveBackupFusion) ||
        is_in_range(seed, SeedRange::kFalsifiedFusion)) {
      generator_.enable_fused_rings();
    }
    // Items move only if some sites are under memory pressure and others are not.
    for (size_t index = 0; index < cluster_.get_site_count(); index += 3) {
      HostOptions options = cluster_.get_host(index).get_options();
      options.is_under_memory_pressure |= options.trade_offs.offloads_before_spilling;
      cluster_.get_host(index).set_options(options);
    }
    task_values_.on_value = std::bind_front(&FaultInjector::handle_task_value, &injector_);
    simulator_.set_fault_point_hook([this](const SimulatedHost& host, std::string_view name) {
      monitor_.handle_fault_point(host, name);
      faulty_site_.record_view(monitor_.get_newest_view());
      witnesses_.handle_fault_point(name);
      if (name == "verification.unbalanced") {
        fail_check("balance", "an attempt has ended with a balance other than 0, although no daemon has erred");
      }
      if (is_injecting_) {
        injector_.handle_fault_point(host, name);
      }
    });
  }

  ScenarioReport run_phases() {
    if (random_.draw_chance(0.85)) {
      demand_stability();
    }
    run_episodes();
    if (cluster_.get_site_count() >= 5 && random_.draw_chance(0.3)) {
      run_isolated_reader();
    }
    if (injector_.is_shard_loss_permitted()) {  // Its crashes would otherwise turn no_lost_frames off.
      run_checkpoint_outages();
    }
    if (has_transactions_ || has_contention_) {
      run_account_transfers();
    } else if (faulty_site_.is_enabled()) {
      run_with_faulty_site();
    }
    injector_.heal_cluster();
    if (is_progress_promised_) {
      demand_bounded_loss();
      demand_completion();
    } else {
      simulator_.run_for(kObservationPeriod);
      finish_item_operations(kObservationPeriod);
      ++report_.counters[cluster_.is_stable() ? "scenario.uncovered_and_recovered" : "scenario.uncovered_and_stalled"];
    }
    if (!has_cut_power_) {
      check_lost_shards();
    }
    check_history();
    faulty_site_.check_attribution(monitor_.get_newest_view());
    if (has_bulk_work_ && is_progress_promised_) {
      demand_stability();
      check_slow_failover(cluster_, random_);
    }
    report_.trace_hash = simulator_.get_trace_hash();
    report_.reached_counts = simulator_.get_fault_point_counts();
    report_.counters["scenario.simulated_ms"] = simulator_.get_time().time_since_epoch() / 1ms;
    return report_;
  }

 private:
  SimulatedClusterOptions add_witnesses(const SimulatedClusterOptions& options) {
    return has_active_backups_ ? witnesses_.observe_executors(options) : options;
  }

  ProgramCase draw_verified_program() {
    if (!has_active_backups_) {
      return generator_.draw_verified_program();
    }
    ProgramCase program = generator_.draw_active_backup_program();
    witnesses_.watch_program(program);
    return program;
  }

  [[noreturn]] void fail_progress(const std::string& detail) {
    fail_check("progress", detail + describe_cluster(cluster_, monitor_.get_newest_view()));
  }

  void check_lost_shards() {
    if (monitor_.has_lost_shard() && !injector_.is_shard_loss_permitted()) {
      fail_check("no_lost_frames",
                 "a shard was lost although no site crashed, and no write or program had waited for it");
    }
  }

  void demand_stability() {
    if (!cluster_.wait_until_stable(kStabilityTimeout)) {
      fail_progress("the cluster does not become stable");
    }
  }

  bool has_only_graceful_faults() const {
    return !has_cut_power_ && !injector_.is_shard_loss_permitted() &&
           std::ranges::all_of(std::views::keys(report_.counters), [](std::string_view name) {
             return !name.starts_with("fault.") || name.find("leave") != std::string_view::npos ||
                    name == "fault.joins" || name.ends_with("_workers");
           });
  }

  void start_verified_program() {
    ProgramCase program = draw_verified_program();
    std::get<catalog::CreateProgram>(program.submission.front()).is_verification_optional = true;
    program.check_result = [this, check_output = program.check_result](const ProgramResult& result) -> std::string {
      if (result.status.phase != catalog::ProgramPhase::kSucceeded) {
        return "success";
      }
      // On the last working site, the output run of the pair that replaces the backups is the only one, and unverified.
      const catalog::VerificationStatus& verification = *result.status.verification;
      const bool has_abandoned_backups = simulator_.get_fault_point_count("verification.backups_abandoned") > 0 &&
                                         (verification.run_count > 1 || !verification.is_confirmed);
      const bool has_restarted =
          result.status.checkpoint->rollback_count > 0 && has_only_graceful_faults() && !has_abandoned_backups;
      return has_restarted ? "no rollback, since no site crashed or was cut off" : check_output(result);
    };
    programs_.start_program(std::move(program));
  }

  void run_episodes() {
    is_injecting_ = true;
    for (size_t episode = random_.draw_count(1, 5); episode > 0; --episode) {
      for (size_t count = random_.draw_value({1, 1, 2}); count > 0; --count) {
        programs_.start_program(generator_.draw_program());
      }
      if (has_verified_programs_) {
        start_verified_program();
      }
      for (size_t count = random_.draw_count(1, 3); count > 0; --count) {
        items_.add_operations(5);
        simulator_.run_for(random_.draw_duration(5ms, 1s));
        injector_.inject_random_fault();
      }
      // A burst, whose faults hit the recovery from the previous ones.
      for (size_t count = random_.draw_chance(0.05) ? random_.draw_count(5, 25) : 0; count > 0; --count) {
        simulator_.run_for(random_.draw_duration(1ms, 300ms));
        injector_.inject_random_fault();
      }
      items_.add_operations(5);
      if (random_.draw_chance(0.5)) {
        simulator_.run_for(std::max<Duration>(injector_.get_last_undo_time() - simulator_.get_time() - 1s, {}));
        items_.add_operations(5);
        simulator_.run_for(1s);
      }
      simulator_.run_for(random_.draw_duration(10ms, 3s));
    }
  }

  /// Clients write while a reader runs on behind a partition, which random faults arrange in under 0.1% of the seeds.
  void run_isolated_reader() {
    programs_.start_program(generator_.draw_named_reader());
    const Duration duration = 5s + cluster_.get_host(0).get_options().limits.blocked_write_timeout;
    for (int poll_count = 0; poll_count < 200; ++poll_count) {
      simulator_.run_for(5ms);
      if (injector_.isolate_reader(duration)) {
        items_.add_operations(10);
        simulator_.run_for(duration);
        return;
      }
    }
  }

  ProgramCase draw_faulty_site_program() {
    const bool is_verified = !faulty_site_.always_errs();
    ProgramCase program =
        is_verified ? draw_verified_program() : generator_.draw_audited_program(has_durable_restarts_);
    program.check_result = [this, is_verified,
                            check_output = program.check_result](const ProgramResult& result) -> std::string {
      std::string expected = check_output(result);
      if (faulty_site_.is_undecidable(result.status)) {
        ++report_.counters["scenario.undecidable_program"];
        return "";
      }
      if (!expected.empty() && !is_verified && faulty_site_.may_end_unaudited(result.status.program)) {
        ++report_.counters["scenario.no_auditor"];
        return "";
      }
      return expected;
    };
    return program;
  }

  /// Runs after the other programs, since a quarantine would fail the durable ones. Two sites must outlast it.
  void run_with_faulty_site() {
    if (!simulator_.run_until([this] { return programs_.is_idle(); }, kObservationPeriod) ||
        list_working_sites(monitor_.get_newest_view()).size() < 3) {
      return;
    }
    ProgramCase program = draw_faulty_site_program();
    faulty_site_.begin_errors(program.id);
    programs_.start_program(std::move(program));
    for (size_t count = random_.draw_count(0, 4); count > 0; --count) {
      simulator_.run_for(random_.draw_duration(5ms, 2s));
      injector_.inject_random_fault();
    }
    ++report_.counters["scenario.faulty_site"];
  }

  /// The tasks of several programs conflict on named and private items, during further faults.
  void run_account_transfers() {
    for (ProgramCase& program :
         has_contention_ ? generator_.draw_contended_programs() : generator_.draw_account_transfers()) {
      programs_.start_program(std::move(program));
    }
    for (size_t count = random_.draw_count(0, 4); count > 0; --count) {
      simulator_.run_for(random_.draw_duration(50ms, 2s));
      injector_.inject_random_fault();
    }
  }

  /// Programs roll back and are relocated again and again. Random faults relocate one in under 0.5% of the seeds.
  void run_checkpoint_outages() {
    const Duration loss_bound = cluster_.get_host(0).get_options().limits.max_progress_loss;
    for (size_t count = loss_bound < 6s ? random_.draw_value({0, 2, 5}) : 0; count > 0; --count) {
      programs_.start_program(generator_.draw_recomputable_program());
      const uint64_t checkpoint_count = simulator_.get_fault_point_count("checkpoint.committed");
      for (int poll_count = 0; poll_count < 500; ++poll_count) {
        simulator_.run_for(10ms);
        if (simulator_.get_fault_point_count("checkpoint.committed") > checkpoint_count) {
          injector_.interrupt_checkpointed_program(random_.draw_duration(500ms, 6s));
          break;
        }
      }
    }
  }

  void finish_item_operations(Duration timeout) {
    const auto wait_until_idle = [this] {
      if (!simulator_.run_until([this] { return items_.is_idle(); }, kCompletionTimeout)) {
        fail_progress("a client operation outlasts its timeout");
      }
    };
    items_.stop_operations();
    wait_until_idle();
    items_.start_final_operations(timeout);
    wait_until_idle();
  }

  /// A bound under 6 s may be less than the duration of one checkpoint.
  void demand_bounded_loss() try {
    constexpr int64_t kMaxStepCount = 1500;
    const Duration loss_bound = cluster_.get_host(0).get_options().limits.max_progress_loss;
    const int64_t step_count =
        2 * kLossCheckBoundCount * loss_bound / cluster_.get_executor_options().max_task_duration;
    if (loss_bound >= 6s && step_count <= kMaxStepCount) {
      demand_stability();
      check_lost_shards();
      has_cut_power_ = true;
      check_loss_bound(cluster_, monitor_, programs_, generator_.draw_long_chains(step_count), random_,
                       report_.counters);
    }
  } catch (const ClientError& error) {
    fail_progress(error.what());
  }

  void demand_completion() try {
    demand_stability();
    if (!simulator_.run_until([this] { return programs_.is_idle(); }, kCompletionTimeout)) {
      fail_progress("programs do not finish" + programs_.explain_unfinished_programs());
    }
    programs_.verify_and_remove_programs();
    finish_item_operations(1min);
    if (!items_.get_final_error().empty()) {
      fail_progress(items_.get_final_error());
    }
    if (wait_for_reclamation(cluster_)) {
      return;
    }
    // A write of unknown outcome may take effect after the final delete. The history must then explain the item's
    // value.
    if (!list_items(cluster_.add_client()).empty()) {
      finish_item_operations(1min);
    }
    check_reclamation(cluster_);
  } catch (const ClientError& error) {
    fail_progress(error.what());
  }

  void check_history() {
    recorder_.add_unconfirmed_operations();
    for (const std::string& violation : history::find_violations(recorder_.get_operations())) {
      fail_check("linearizability", violation);
    }
    for (const history::Operation& operation : recorder_.get_operations()) {
      ++report_.counters[fmt::format("operation.{}.{}", operation.client.starts_with("program") ? "task" : "client",
                                     std::array{"ok", "failed", "unknown"}.at(static_cast<size_t>(operation.outcome)))];
    }
  }

  ScenarioReport report_;
  RandomSource random_;
  bool has_bulk_work_;
  bool has_transactions_;
  bool has_contention_;
  bool has_active_backups_;
  bool has_verified_programs_;
  bool has_durable_restarts_;
  bool is_progress_promised_;
  bool is_injecting_ = false;
  bool has_cut_power_ = false;  ///< After the faults, for the check of the loss bound.
  uint32_t key_count_;
  HistoryRecorder recorder_;
  TaskValueObserver task_values_;
  FaultySite faulty_site_;
  WitnessCheck witnesses_;
  SimulatedCluster cluster_;
  Simulator& simulator_;
  InvariantMonitor monitor_;
  FaultInjector injector_;
  ProgramGenerator generator_;
  ProgramWorkload programs_;
  ItemWorkload items_;
};

}  // namespace

ScenarioReport run_scenario(uint64_t seed, const ModuleLibrary& modules) {
  std::optional<RandomParameters> random_parameters;
  if (is_in_range(seed, SeedRange::kParameters) || is_in_range(seed, SeedRange::kVerifiedParameters) ||
      is_in_range(seed, SeedRange::kActiveBackupParameters)) {
    random_parameters.emplace(seed);
  }
  if (is_in_range(seed, SeedRange::kContention)) {
    random_parameters.emplace(seed);
    // The simulated tasks take up to 300 ms.
    parameters::max_referred_task_time = 1s;
    parameters::contention_window = RandomSource(seed).draw_value<Duration>({500ms, 10s});
    parameters::min_contended_change_count = RandomSource(seed + 1).draw_value({0.5, 3.5});
  }
  parameters::use_active_backups = has_active_backups(seed) ? 1 : 0;
  return Scenario(seed, modules).run_phases();
}

}  // namespace neap::faults
