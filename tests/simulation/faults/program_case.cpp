#include "faults/program_case.h"

#include <fmt/format.h>

#include "client/program_operations.h"
#include "faults/single_machine_run.h"
#include "memory/input_reference.h"
#include "named_value.h"
#include "racy_plan.h"

namespace neap::faults {
namespace {

using namespace std::chrono_literals;
using catalog::ProgramPhase;

std::string expect_output(const ProgramResult& result, const std::string& output) {
  return result.status.phase == ProgramPhase::kSucceeded && result.format_output() == output
             ? ""
             : fmt::format("the output \"{:.200}\"", output);
}

std::string expect_error(const ProgramResult& result, std::string_view text) {
  return result.status.phase == ProgramPhase::kFailed && result.status.error.find(text) != std::string::npos
             ? ""
             : fmt::format("an error with \"{}\"", text);
}

/// A frame whose effects counted twice, or never, changes the output or the task count.
ProgramCase compare_with_single_machine(ProgramCase program, const std::optional<std::string>& known_output = {}) {
  program.check_result = [submission = program.submission, known_output](const ProgramResult& result) {
    const ProgramResult expected = run_on_single_machine(submission);
    if (expected.status.phase != ProgramPhase::kSucceeded) {
      return "a single-machine run without the error " + expected.status.error;
    }
    if (result.status.task_count != expected.status.task_count) {
      return fmt::format("success after {} tasks", expected.status.task_count);
    }
    return expect_output(result, expected.format_output()) + (known_output ? expect_output(result, *known_output) : "");
  };
  return program;
}

void add_input(ProgramCase& program, const std::string& key, Buffer value, bool is_referenced) {
  if (is_referenced) {
    const ItemId input = make_input_item_id(program.id, key);
    const InputReference reference{compute_sha256(value.as_span()), static_cast<uint32_t>(value.size()), true};
    program.submission.insert(
        program.submission.end() - 1,
        catalog::PinBody{.digest = reference.digest, .holder = program.id, .archived_input = input, .value = value});
    value = encode_input_reference(input, reference);
  }
  program.submission.insert(program.submission.end() - 1, catalog::PutInput{program.id, key, std::move(value)});
}

}  // namespace

std::string ProgramResult::format_output() const {
  std::string text;
  for (const auto& [key, value] : output) {
    text.append(key).append(value.as_string_view());
  }
  return text;
}

ProgramResult read_result(RequestChannel& client, const ProgramUid& program) {
  ProgramResult result{client.run_request<catalog::ProgramStatus>(catalog::GetProgram{program})};
  if (result.status.phase == ProgramPhase::kSucceeded) {
    read_output(client, program, [&result](std::string_view key, std::string_view value) {
      result.output.push_back({std::string(key), Buffer::copy_from(value)});
    });
  }
  return result;
}

ModuleLibrary::ModuleLibrary(const std::filesystem::path& directory) {
  for (const std::string name : {"account_transfers", "accumulation_rounds", "checked_values",
                                 "cholesky",          "contended_arrays",    "contended_writers",
                                 "element_reuse",     "fast_producer",       "fibonacci",
                                 "fused_ring",        "hashed_ring",         "hot_items",
                                 "invalid_programs",  "job_queue",           "long_chains",
                                 "mixed_rounds",      "named_item_programs", "named_operations",
                                 "racy_accesses",     "random_program",      "read_shapes",
                                 "stencil",           "transaction_cases",   "varying_fan_out"}) {
    const Buffer code = read_module_file(directory / (name + ".so"));
    modules_[name] = {code, compute_sha256(code.as_span())};
  }
}

ProgramCase ModuleLibrary::make_case(const ProgramUid& id, const std::string& module,
                                     const std::vector<std::string>& arguments, bool is_durable) const {
  const auto& [code, digest] = modules_.at(module);
  const catalog::ProgramSpec spec{
      .name = module, .module_digest = digest, .arguments = arguments, .is_durable = is_durable};
  return {id,
          fmt::format("{}program {} ({} {})", is_durable ? "durable " : "", format_uid(id), module,
                      fmt::join(arguments, " ")),
          {catalog::CreateProgram{id, spec}, catalog::PutInput{id, "", code}, catalog::StartProgram{id}}};
}

ProgramGenerator::ProgramGenerator(const ModuleLibrary& modules, HistoryRecorder& recorder, uint64_t seed,
                                   uint32_t site_count, uint32_t key_count)
    : modules_(modules),
      recorder_(recorder),
      random_(seed),
      site_count_(site_count),
      key_count_(key_count),
      durable_probability_(random_.draw_value({0.1, 0.5, 0.9})),
      cancel_probability_(random_.draw_value({0.0, 0.0, 0.2, 0.6})) {
  using Self = ProgramGenerator;
  if (site_count > 9) {
    // Only these clusters can have enough holders for a revocation tree of two levels.
    generators_.assign(2, &Self::draw_hot_items);
  }
  for (size_t count = random_.draw_count(1, 4); count > 0; --count) {
    generators_.push_back(random_.draw_value({&Self::draw_random_accesses,
                                              &Self::draw_random_accesses,
                                              &Self::draw_random_accesses,
                                              &Self::draw_hot_items,
                                              &Self::draw_hot_items,
                                              &Self::draw_named_operations,
                                              &Self::draw_named_operations,
                                              &Self::draw_named_operations,
                                              &Self::draw_shared_array,
                                              &Self::draw_shared_array,
                                              &Self::draw_fork_join,
                                              &Self::draw_stencil,
                                              &Self::draw_stencil,
                                              &Self::draw_stencil,
                                              &Self::draw_await,
                                              &Self::draw_race,
                                              &Self::draw_invalid_program,
                                              &Self::draw_contended_writers,
                                              &Self::draw_accumulation_rounds,
                                              &Self::draw_element_reuse,
                                              &Self::draw_fast_producer}));
  }
}

ProgramCase ProgramGenerator::draw_program() {
  is_durable_ = random_.draw_chance(durable_probability_);
  ProgramCase program = (this->*generators_[random_.draw_index(generators_.size())])();
  if (random_.draw_chance(cancel_probability_)) {
    program.late_request = catalog::CancelProgram{program.id};
  }
  program.is_delay_from_creation = random_.draw_chance(0.2);
  program.late_request_delay = random_.draw_duration(100us, 2s);
  return program;
}

template <class... Arguments>
ProgramCase ProgramGenerator::make_case(const std::string& module, const Arguments&... arguments) {
  return modules_.make_case({random_.draw_bits(), random_.draw_bits()}, module, {fmt::to_string(arguments)...},
                            is_durable_);
}

ProgramCase ProgramGenerator::draw_random_accesses() {
  const random_plan::Plan plan{random_.draw_bits(), random_.draw_count(2, 5),
                               random_.draw_count(2, 4 + 2 * site_count_)};
  return compare_with_single_machine(make_case("random_program", plan.seed, plan.round_count, plan.task_count),
                                     std::to_string(random_plan::compute_expected_hash(plan)));
}

ProgramCase ProgramGenerator::draw_hot_items() {
  // The sizes that travel in a grant, in one chunk, in two, and in more than one window of chunks.
  const auto draw_element_count = [this] {
    return random_.draw_value({64, 64, 64, 1000, 1000, 40'000, 40'000, 170'000});
  };
  const random_plan::Plan plan{random_.draw_bits(), random_.draw_count(2, 6), std::min(4 * site_count_, 64U)};
  ProgramCase program = make_case("hot_items", plan.seed, plan.round_count, plan.task_count, draw_element_count());
  if (random_.draw_chance(0.7)) {
    std::vector<uint64_t> table(draw_element_count());
    // Few tables exist, so that programs share their bodies.
    std::iota(table.begin(), table.end(), plan.seed % 2);
    add_input(program, "table", Buffer::copy_from(std::as_bytes(std::span(table))), plan.seed % 3 > 0);
  }
  return compare_with_single_machine(std::move(program));
}

ProgramCase ProgramGenerator::draw_accumulation_rounds() {
  const random_plan::Plan plan{random_.draw_bits(), random_.draw_count(2, 5), 6 * site_count_};
  const std::string irregularity = random_.draw_value({"none", "undeclared_read", "write"});
  return compare_with_single_machine(
      make_case("accumulation_rounds", plan.seed, plan.round_count, plan.task_count, irregularity));
}

ProgramCase ProgramGenerator::draw_mixed_rounds() {
  const size_t round_count = random_.draw_count(2, 10);
  const size_t task_count = random_.draw_count(2, 3 * site_count_);
  ProgramCase program = make_case("mixed_rounds", round_count, task_count, random_.draw_value({2, 64, 600, 5000}));
  const size_t input_bytes = random_.draw_value({8, 4096, 40'000});
  add_input(program, "salt", Buffer::copy_from(std::string(input_bytes, 's')), random_.draw_chance(0.3));
  return compare_with_single_machine(std::move(program));
}

ProgramCase ProgramGenerator::draw_shared_array() {
  is_durable_ = true;
  const random_plan::Plan plan{random_.draw_bits(), random_.draw_count(3, 10), random_.draw_count(2, 8)};
  const uint32_t element_count = site_count_ % 2 == 0 ? 8 : 200;
  return compare_with_single_machine(make_case("hot_items", plan.seed, plan.round_count, plan.task_count, element_count,
                                               kSharedArrayName, shared_array_part_count_++));
}

ProgramCase ProgramGenerator::draw_contended_writers() {
  const std::string method = random_.draw_value({"update", "declared", "joined", "undeclared", "migrate", "mixed"});
  const size_t round_count = random_.draw_count(1, 6);
  const size_t item_count = random_.draw_value({1, 1, 3, 12});
  return compare_with_single_machine(
      make_case("contended_writers", method, 6 * site_count_, round_count, item_count, 600));
}

ProgramCase ProgramGenerator::draw_element_reuse() {
  const std::string mode = random_.draw_value({"reuse", "reuse", "wavefront", "refire"});
  const size_t count = random_.draw_count(2, mode == "reuse" ? 20 : 6);
  ProgramCase program = make_case("element_reuse", mode, count, random_.draw_count(2, 4));
  if (mode != "refire") {
    return compare_with_single_machine(std::move(program));
  }
  program.check_result = [](const ProgramResult& result) { return expect_error(result, "after it has fired"); };
  return program;
}

ProgramCase ProgramGenerator::draw_fast_producer() {
  const std::string mode = random_.draw_value({"spawned", "keyed", "keyed"});
  return compare_with_single_machine(make_case("fast_producer", mode, random_.draw_count(2, 12)));
}

ProgramCase ProgramGenerator::draw_long_chains(uint64_t step_count) {
  is_durable_ = false;
  return compare_with_single_machine(make_case("long_chains", random_.draw_count(1, 8), step_count,
                                               random_.draw_value({1, 1000, 9000}), 0, step_count / 4));
}

ProgramCase ProgramGenerator::draw_fork_join() {
  return compare_with_single_machine(make_case("fibonacci", random_.draw_count(3, 11)));
}

void ProgramGenerator::enable_fused_rings() {
  has_fused_rings_ = true;
  generators_.insert(generators_.end(), generators_.size(), &ProgramGenerator::draw_stencil);
}

ProgramCase ProgramGenerator::draw_fused_ring() {
  std::string features = "-";
  for (const char letter : std::string_view("abcgosw")) {
    features += random_.draw_chance(0.3) ? letter : '-';
  }
  const uint32_t tile_count = random_.draw_count(1, 4 * std::min(site_count_, 6U));
  const uint32_t cell_count = random_.draw_value({4, 600, 2100});
  const uint32_t halo_count = random_.draw_value({1, 200});
  const uint32_t step_count = random_.draw_count(10, 30);
  const uint32_t irregular_period = random_.draw_value({0, 0, 60});
  return compare_with_single_machine(
      make_case("fused_ring", tile_count, cell_count, halo_count, step_count, features, irregular_period));
}

ProgramCase ProgramGenerator::draw_stencil() {
  if (has_fused_rings_) {
    return draw_fused_ring();
  }
  const uint32_t tile_count = random_.draw_count(3, 3 * site_count_);
  if (random_.draw_chance(0.7)) {
    const uint32_t halo_count = random_.draw_value({4, 300, 600});
    return compare_with_single_machine(make_case("hashed_ring", tile_count, 4000, halo_count, random_.draw_count(2, 12),
                                                 0, tile_count % 2 == 0 ? 3 : 1));
  }
  const uint32_t cell_count = random_.draw_value({4, 600});
  return compare_with_single_machine(make_case("stencil", tile_count, cell_count, random_.draw_count(2, 12)));
}

ProgramCase ProgramGenerator::draw_read_shape() {
  if (random_.draw_chance(0.6)) {
    is_durable_ = is_durable_ && random_.draw_chance(0.3);  // Only recomputable shards take loans.
    return compare_with_single_machine(make_case("cholesky", random_.draw_count(4, 10), random_.draw_value({24, 48})));
  }
  if (random_.draw_chance(0.5)) {
    return compare_with_single_machine(make_case("read_shapes", "ring", random_.draw_count(9, 30),
                                                 random_.draw_count(4, 12), random_.draw_value({4, 600}),
                                                 random_.draw_count(2, 3)));
  }
  const uint32_t input_count = random_.draw_count(4, 12);
  ProgramCase program = make_case("read_shapes", "scattered", random_.draw_count(20, 80), input_count);
  for (uint32_t index = 0; index < input_count; ++index) {
    add_input(program, std::to_string(index),
              Buffer::copy_from(std::string(size_t{128} << 10U, static_cast<char>(index))),
              /*is_referenced=*/false);
  }
  return compare_with_single_machine(std::move(program));
}

ProgramCase ProgramGenerator::draw_verified_program() {
  is_durable_ = false;
  ProgramCase program = draw_stencil();
  std::get<catalog::CreateProgram>(program.submission.front()).is_verified = true;
  return program;
}

ProgramCase ProgramGenerator::draw_active_backup_program() {
  using Self = ProgramGenerator;
  is_durable_ = false;
  const Generator generator =
      random_.draw_value({&Self::draw_stencil, &Self::draw_stencil, &Self::draw_stencil, &Self::draw_mixed_rounds,
                          &Self::draw_mixed_rounds, &Self::draw_accumulation_rounds, &Self::draw_contended_writers,
                          &Self::draw_fork_join, &Self::draw_fast_producer, &Self::draw_random_accesses});
  ProgramCase program = random_.draw_chance(0.2) ? draw_long_chains(random_.draw_count(8, 60)) : (this->*generator)();
  std::get<catalog::CreateProgram>(program.submission.front()).is_verified = true;
  return program;
}

ProgramCase ProgramGenerator::draw_audited_program(bool is_durable) {
  is_durable_ = is_durable;
  const std::string reaction = random_.draw_value({"throw", "deadlock"});
  const size_t chain_count = random_.draw_count(1, 3 * site_count_);
  return random_.draw_chance(0.3) ? draw_stencil()
                                  : compare_with_single_machine(
                                        make_case("checked_values", reaction, chain_count, random_.draw_count(1, 8)));
}

ProgramCase ProgramGenerator::draw_named_operations() {
  const random_plan::Plan plan{random_.draw_bits(), random_.draw_count(2, 10), random_.draw_count(1, 5)};
  ProgramCase program =
      make_case("named_operations", plan.seed, plan.round_count, plan.task_count, key_count_, is_durable_ ? 1 : 0);
  recorder_.watch_program(program.id);
  program.check_result = [&recorder = recorder_, plan](const ProgramResult& result) {
    const uint64_t task_count = 2 + plan.round_count * (1 + plan.task_count);
    if (result.status.phase != ProgramPhase::kSucceeded || result.status.task_count != task_count) {
      return fmt::format("success after {} tasks", task_count);
    }
    recorder.add_committed_operations(result.status.program, result.output);
    return std::string();
  };
  return program;
}

std::vector<ProgramCase> ProgramGenerator::draw_account_transfers(bool has_deltas) {
  const uint32_t account_count = random_.draw_value({2, 3, 5});
  std::vector<ProgramCase> programs;
  for (uint32_t index = random_.draw_count(2, 4); index-- > 0;) {
    is_durable_ = index < 2 || random_.draw_chance(0.4);
    const uint32_t step_count = random_.draw_count(5, 20);
    ProgramCase& program =
        programs.emplace_back(make_case("account_transfers", random_.draw_bits(), step_count, account_count, index,
                                        is_durable_ ? (has_deltas ? 2 : 1) : 0));
    program.created_names = {fmt::format("leader{}", index)};
    if (has_deltas) {
      program.created_names.push_back(fmt::format("claim{}", index));
    }
    program.check_result = [](const ProgramResult& result) { return expect_output(result, "done"); };
  }
  programs.back().created_names.emplace_back("gate");
  for (uint32_t index = 0; index < account_count; ++index) {
    programs.back().created_names.push_back(fmt::format("account{}", index));
  }
  is_durable_ = random_.draw_chance(0.3);
  programs.push_back(
      compare_with_single_machine(make_case("transaction_cases", "looping_transfers", random_.draw_count(4, 24))));
  const std::string method = random_.draw_value({"read", "read_and_add", "write", "commute"});
  programs.push_back(compare_with_single_machine(make_case("job_queue", method, random_.draw_count(4, 24))));
  return programs;
}

std::vector<ProgramCase> ProgramGenerator::draw_contended_programs() {
  std::vector<ProgramCase> programs = draw_account_transfers(/*has_deltas=*/true);
  for (const std::string form : {"commute", "chain"}) {
    is_durable_ = random_.draw_chance(0.3);
    const size_t tile_count = random_.draw_count(2, 2 * site_count_);
    const size_t step_count = random_.draw_count(3, 10);
    programs.push_back(compare_with_single_machine(
        make_case("contended_arrays", form, tile_count, step_count, random_.draw_count(1, 3), tile_count)));
  }
  is_durable_ = true;
  for (size_t count = random_.draw_count(1, 3); count > 0; --count) {
    programs.push_back(draw_named_operations());
  }
  return programs;
}

ProgramCase ProgramGenerator::draw_await() {
  const std::string name = fmt::format("awaited{}", random_.draw_bits());
  const std::string value = named_value::make_value(name, random_.draw_bits());
  ProgramCase program = make_case("named_item_programs", "await", name);
  program.late_request = catalog::PutItem{.name = name, .value = Buffer::copy_from(value)};
  program.check_result = [value](const ProgramResult& result) { return expect_output(result, value); };
  return program;
}

ProgramCase ProgramGenerator::draw_race() {
  const uint64_t seed = random_.draw_bits();
  ProgramCase program = make_case("racy_accesses", seed);
  program.check_result = [seed](const ProgramResult& result) {
    const std::optional<std::string> output = racy_plan::compute_ordered_output(seed);
    return output && result.status.phase == ProgramPhase::kSucceeded ? expect_output(result, *output)
                                                                     : expect_error(result, "data race");
  };
  return program;
}

ProgramCase ProgramGenerator::draw_invalid_program() {
  using Defect = std::pair<const char*, const char*>;
  const auto defect = random_.draw_value<Defect>(
      {{"deadlock", "deadlock"}, {"write_sealed", "sealed"}, {"read_freed", "freed"}, {"write_write", "data race"}});
  ProgramCase program = make_case("invalid_programs", defect.first);
  program.check_result = [defect](const ProgramResult& result) { return expect_error(result, defect.second); };
  return program;
}

}  // namespace neap::faults
