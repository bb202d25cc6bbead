#include "job_methods.h"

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

  void handle_end(uint64_t index, const command::RunEnd& end) override {
    const bool is_missing = !end.missing_reason.empty();
    results.insert(results.end(), {std::to_string(index), is_missing ? "missing_reason" : "exit_code",
                                   is_missing ? end.missing_reason : std::to_string(end.exit_code)});
  }

  Results results;
};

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
  for (auto& [digest, copy_part] : packed.parts) {
    results.push_back(digest);
    results.push_back(std::exchange(copy_part, nullptr)());
  }
  return results;
}

Results submit_job(Client& client, ArgumentReader& arguments) {
  const bool is_verified = arguments.read_flag();
  const int64_t part_count = arguments.read_integer();
  command::PackedCommand packed{decode_value<command::Command>(arguments.read_bytes())};
  for (int64_t index = 0; index < part_count; ++index) {
    std::string digest = arguments.read_string();
    packed.parts.emplace(std::move(digest), [part = arguments.read_bytes()] { return std::string(part); });
  }
  command::JobBuilder job(packed);
  const std::vector<std::string> run_arguments = arguments.read_strings();
  const std::string file_name = arguments.read_string();
  for (uint64_t index = 0; arguments.has_more(); ++index) {
    job.add_run(index, run_arguments,
                std::array{command::FilePart{.path = file_name, .data = arguments.read_string()}});
  }
  Submission submission = job.make_submission([](uint64_t /*index*/) { return false; }).value();
  submission.is_verified = submission.is_verification_optional = is_verified;
  return {client.submit_program(submission)};
}

Results get_job_output(Client& client, ArgumentReader& arguments) {
  FileCollector collector;
  command::read_job_output(client, arguments.read_bytes(), collector);
  return std::move(collector.results);
}

}  // namespace neap::python
