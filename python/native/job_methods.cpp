#include "job_methods.h"

#include <mutex>

#include "command/client/job_builder.h"
#include "command/client/job_output.h"

namespace neap::python {
namespace {

std::vector<std::filesystem::path> read_paths(ArgumentReader& arguments) {
  const std::vector<std::string> strings = arguments.read_strings();
  return {strings.begin(), strings.end()};
}

struct FileCollector final : command::JobOutputHandler {
  void handle_fingerprint(std::string_view /*fingerprint*/) override {}

  void handle_part(uint64_t index, std::string_view part) override {
    for (command::FilePart& file : decode_value<std::vector<command::FilePart>>(part)) {
      results.insert(results.end(), {std::to_string(index), file.path});
      results.push_back(std::move(file.data));
    }
  }

  void handle_end(uint64_t index, const command::RunEnd& end, bool is_verified) override {
    const bool is_missing = !end.missing_reason.empty();
    results.insert(results.end(), {std::to_string(index), "is_verified", is_verified ? "1" : ""});
    results.insert(results.end(), {std::to_string(index), is_missing ? "missing_reason" : "exit_code",
                                   is_missing ? end.missing_reason : std::to_string(end.exit_code)});
  }

  Results results;
};

/// A reader keeps the files of the runs that await their outcome from one call to the next.
class JobReaders {
 public:
  std::shared_ptr<command::JobReader> open_reader(const std::string& program_id) {
    const std::lock_guard lock(mutex_);
    return readers_.try_emplace(program_id, std::make_shared<command::JobReader>(program_id)).first->second;
  }

  void close_reader(const std::string& program_id) {
    const std::lock_guard lock(mutex_);
    readers_.erase(program_id);
  }

 private:
  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<command::JobReader>> readers_;
};

JobReaders& get_job_readers() {
  // It is never destroyed, since a daemon thread can make a call while the process exits.
  static auto& readers = *new JobReaders();
  return readers;
}

}  // namespace

Results pack_command(Client& /*client*/, ArgumentReader& arguments) {
  command::CommandOptions options{.executable = arguments.read_string()};
  const std::vector<std::string> sources = arguments.read_strings();
  for (const std::string& path : arguments.read_strings()) {
    options.image.push_back({sources.at(options.image.size()), path});
  }
  options.linked_files = read_paths(arguments);
  options.excluded_directories = read_paths(arguments);
  options.environment = arguments.read_strings();
  options.output_patterns = arguments.read_strings();
  command::PackedCommand packed = command::pack_command(options);
  Results results{encode_value(packed.command)};
  for (auto& [digest, part] : packed.parts) {
    results.push_back(digest);
    results.push_back(std::exchange(part.copy_part, nullptr)());
  }
  return results;
}

Results submit_job(Client& client, ArgumentReader& arguments) {
  const bool is_verified = arguments.read_flag();
  const int64_t part_count = arguments.read_integer();
  command::PackedCommand packed{decode_value<command::Command>(arguments.read_bytes())};
  for (int64_t index = 0; index < part_count; ++index) {
    std::string digest = arguments.read_string();
    const std::string_view part = arguments.read_bytes();
    packed.parts.emplace(std::move(digest), command::PartSource{part.size(), [part] { return std::string(part); }});
  }
  command::JobBuilder job(packed);
  const std::vector<std::string> run_arguments = arguments.read_strings();
  const std::string file_name = arguments.read_string();
  for (uint64_t index = 0; arguments.has_more(); ++index) {
    job.add_run(index, run_arguments,
                std::array{command::FilePart{.path = file_name, .data = arguments.read_string()}});
  }
  return {client.submit_program(job.make_submission([](uint64_t /*index*/) { return false; }, is_verified).value())};
}

Results read_job_runs(Client& client, ArgumentReader& arguments) {
  const std::string program_id = arguments.read_string();
  const std::shared_ptr<command::JobReader> reader = get_job_readers().open_reader(program_id);
  FileCollector collector;
  // It is the only way to return from a wait that outlasts outages before the program has ended.
  struct HasRuns {};
  try {
    client.wait_for_program(program_id, [&](const ProgramInfo& program) {
      reader->read_runs(client, program, collector);
      if (!collector.results.empty()) {
        throw HasRuns();
      }
    });
  } catch (const HasRuns&) {
    return std::move(collector.results);
  }
  return {};
}

Results close_job(Client& /*client*/, ArgumentReader& arguments) {
  get_job_readers().close_reader(arguments.read_string());
  return {};
}

}  // namespace neap::python
