#pragma once

#include <filesystem>
#include <functional>

#include "client/request_channel.h"
#include "faults/history_recorder.h"
#include "faults/random_source.h"

namespace neap::faults {

/// The named item of which some programs each change a part.
inline constexpr const char* kSharedArrayName = "shared_array";

struct ProgramResult {
  catalog::ProgramStatus status;
  std::vector<catalog::OutputEntry> output;

  /// Returns the keys and values of the output, concatenated.
  std::string format_output() const;
};

/// Runs the simulator until `client` has the status and the output, which must fit in one page.
ProgramResult read_result(RequestChannel& client, const ProgramUid& program);

/// A program to run, and the check of its result.
struct ProgramCase {
  ProgramUid id;
  std::string description;
  /// In order. The last one starts the program.
  std::vector<catalog::Request> submission;
  /// Sent `late_request_delay` after the start: a cancellation, or the item that the program awaits.
  std::optional<catalog::Request> late_request;
  Duration late_request_delay{};
  /// The delay then starts when the program is created, so the request races with the uploads.
  bool is_delay_from_creation = false;
  std::vector<std::string> created_names;  ///< Of the items to delete once all programs have ended.
  /// Returns what was expected instead, or an empty string. It is not called after a cancellation has taken effect.
  std::function<std::string(const ProgramResult& result)> check_result;
};

/// Reads and hashes each module once.
class ModuleLibrary {
 public:
  explicit ModuleLibrary(const std::filesystem::path& directory);

  /// Returns a case with no late request and no check.
  ProgramCase make_case(const ProgramUid& id, const std::string& module, const std::vector<std::string>& arguments,
                        bool is_durable) const;

 private:
  std::map<std::string, std::pair<Buffer, Sha256Digest>> modules_;
};

/// Draws programs from a random subset of the program kinds.
class ProgramGenerator {
 public:
  ProgramGenerator(const ModuleLibrary& modules, HistoryRecorder& recorder, uint64_t seed, uint32_t site_count,
                   uint32_t key_count);

  /// Makes half of the programs stencils, whose keyed frames can be fused.
  void enable_fused_rings();
  ProgramCase draw_program();
  /// Makes draw_program() return only programs whose placement depends on their reads.
  void select_read_shapes() { generators_ = {&ProgramGenerator::draw_read_shape}; }
  ProgramCase draw_recomputable_program() {
    const double probability = std::exchange(durable_probability_, 0);
    ProgramCase program = draw_program();
    durable_probability_ = probability;
    return program;
  }
  /// Returns a program that is not durable, and runs at least `step_count` tasks one after another.
  ProgramCase draw_long_chains(uint64_t step_count);
  /// Returns a program that is not durable, and reads named items.
  ProgramCase draw_named_reader() {
    is_durable_ = false;
    return draw_named_operations();
  }
  /// Returns programs that check the serializability of their tasks on the same named items. Call it at most once.
  std::vector<ProgramCase> draw_account_transfers(bool has_deltas = false);
  /// Returns those with updates and accumulations too, and programs whose frames follow referrals. Call it instead.
  std::vector<ProgramCase> draw_contended_programs();
  ProgramCase draw_verified_program();
  /// Returns a verified program of any kind that must succeed. Some kinds do not suit active backups.
  ProgramCase draw_active_backup_program();
  /// Returns an unverified program, which must succeed although one site falsifies every result.
  ProgramCase draw_audited_program(bool is_durable);

 private:
  using Generator = ProgramCase (ProgramGenerator::*)();

  template <class... Arguments>
  ProgramCase make_case(const std::string& module, const Arguments&... arguments);

  ProgramCase draw_random_accesses();
  ProgramCase draw_hot_items();
  ProgramCase draw_accumulation_rounds();
  ProgramCase draw_mixed_rounds();
  ProgramCase draw_shared_array();
  ProgramCase draw_contended_writers();
  ProgramCase draw_element_reuse();
  ProgramCase draw_fast_producer();
  ProgramCase draw_fork_join();
  ProgramCase draw_fused_ring();
  ProgramCase draw_stencil();
  ProgramCase draw_named_operations();
  ProgramCase draw_read_shape();
  ProgramCase draw_await();
  ProgramCase draw_race();
  ProgramCase draw_invalid_program();

  const ModuleLibrary& modules_;
  HistoryRecorder& recorder_;
  RandomSource random_;
  uint32_t site_count_;
  uint32_t key_count_;
  double durable_probability_;
  double cancel_probability_;
  std::vector<Generator> generators_;
  uint32_t shared_array_part_count_ = 0;
  bool has_fused_rings_ = false;
  bool is_durable_ = false;  ///< Of the program that is being drawn.
};

}  // namespace neap::faults
