#pragma once

#include <numeric>

#include "dataflow_fixture.h"
#include "membership/program_homes.h"
#include "platform/cache_files.h"

namespace neap {

using namespace std::chrono_literals;

inline constexpr Duration kTaskDuration = 500ms;

struct ChainShape {
  uint64_t chain_count = 8;
  Duration duration = 200s;  ///< Of each chain, if it has a worker of its own.
  uint64_t item_bytes = 1024;
  uint64_t input_count = 8;
  Duration last_chain_duration{};
  bool is_verified = false;

  uint64_t count_tasks() const {
    return 3 + chain_count * (duration / kTaskDuration) + last_chain_duration / kTaskDuration;
  }
};

/// Sites with one worker and default limits, which run one program.
class CheckpointFixture : public DataflowFixture {
 public:
  static SimulatedClusterOptions make_options(size_t site_count, uint64_t seed = 1) {
    return {.seed = seed,
            .site_count = site_count,
            .executor = {.worker_count = 1, .min_task_duration = kTaskDuration, .max_task_duration = kTaskDuration}};
  }

  using DataflowFixture::DataflowFixture;

  void submit_chains(const ChainShape& chain_shape, bool is_durable = false) {
    shape = chain_shape;
    Submission submission{.module_path = NEAP_MODULE_DIRECTORY "/long_chains.so", .is_durable = is_durable};
    submission.is_verified = shape.is_verified;
    for (const uint64_t argument :
         {shape.chain_count, static_cast<uint64_t>(shape.duration / kTaskDuration), shape.item_bytes / sizeof(uint64_t),
          shape.input_count, static_cast<uint64_t>(shape.last_chain_duration / kTaskDuration)}) {
      submission.arguments.push_back(std::to_string(argument));
    }
    for (uint64_t index = 0; index < shape.input_count; ++index) {
      submission.inputs.push_back({std::to_string(index), std::string(100'000, static_cast<char>(index + 1))});
    }
    program = client.submit_program(submission);
  }

  ProgramInfo get_info() { return get_program(client, program); }
  void run_for(Duration duration) { cluster.get_simulator().run_for(duration); }
  uint64_t count_fault_point(std::string_view name) { return cluster.get_simulator().get_fault_point_count(name); }

  /// Returns the time that it took.
  Duration run_until_fault_point(std::string_view name) {
    const TimePoint start_time = cluster.get_simulator().get_time();
    const uint64_t count = count_fault_point(name);
    EXPECT_TRUE(cluster.get_simulator().run_until([&] { return count_fault_point(name) > count; }, 20min)) << name;
    return cluster.get_simulator().get_time() - start_time;
  }

  std::vector<size_t> list_running_sites() {
    std::vector<size_t> indexes(cluster.get_site_count());
    std::iota(indexes.begin(), indexes.end(), 0);
    std::erase_if(indexes, [this](size_t index) { return !cluster.is_running(index); });
    return indexes;
  }

  const View& get_view() { return cluster.get_site(list_running_sites().front()).get_view(); }

  std::vector<size_t> find_replicas(ShardId shard) {
    std::vector<size_t> indexes = list_running_sites();
    std::erase_if(indexes, [&](size_t index) {
      return !get_view().shards.at(shard).has_holder(cluster.get_site(index).get_report().process.site);
    });
    return indexes;
  }

  /// Returns the recomputable shards whose primary has committed a task, and now has frames or has none.
  std::vector<ShardId> list_used_shards(bool has_frames) {
    std::vector<ShardId> shards;
    for (const size_t index : list_running_sites()) {
      const SiteReport report = cluster.get_site(index).get_report();
      for (const auto& [shard, config] : get_view().shards) {
        if (config.kind == ShardKind::kRecomputable && config.primary == report.process &&
            report.engine.committed_frame_count > 0 && (report.engine.frame_count > 0) == has_frames) {
          shards.push_back(shard);
        }
      }
    }
    return shards;
  }

  void cut_power(const std::vector<size_t>& indexes) {
    for (const size_t index : indexes) {
      cluster.get_host(index).cut_power();
    }
  }

  void restart_sites(const std::vector<size_t>& indexes) {
    for (const size_t index : indexes) {
      cluster.restart_site(index);
    }
  }

  void interrupt_power(const std::vector<size_t>& indexes, Duration downtime = 8s) {
    cut_power(indexes);
    run_for(downtime);
    restart_sites(indexes);
  }

  uint64_t count_file_bytes() {
    uint64_t byte_count = 0;
    for (const size_t index : list_running_sites()) {
      for (const auto& [name, contents] : cluster.get_host(index).get_disk().files) {
        byte_count += name.starts_with(kCacheFilePrefix) ? 0 : contents.size();
      }
    }
    return byte_count;
  }

  /// Returns a site once for each of its complete objects whose file name ends with `suffix`.
  std::vector<size_t> list_object_holders(std::string_view suffix) {
    std::vector<size_t> indexes;
    for (const size_t index : list_running_sites()) {
      for (const auto& [name, contents] : cluster.get_host(index).get_disk().files) {
        if (name.ends_with(suffix) && !name.starts_with(kCacheFilePrefix)) {
          indexes.push_back(index);
        }
      }
    }
    return indexes;
  }

  /// Checks that the only files are those of one manifest: its label, its root and one block.
  void expect_only_result_files() {
    EXPECT_LE(list_object_holders(".manifest").size(), 1);
    EXPECT_EQ(list_object_holders("").size(), 3 * list_object_holders(".manifest").size());
  }

  /// Checks the output and the task count against an undisturbed run, and that no file but the result remains.
  void expect_undisturbed_result() {
    SimulatedClusterOptions options = make_options(2);
    options.executor = {.max_task_duration = 1ms};
    CheckpointFixture reference(options);
    reference.submit_chains(shape);
    EXPECT_EQ(client.wait_for_program(program, 5h).task_count, shape.count_tasks());
    EXPECT_EQ(wait_for_output(program), reference.wait_for_output(reference.program));
    run_for(11s);
    expect_only_result_files();
  }

  ChainShape shape;
  ProgramUid program;
};

}  // namespace neap
