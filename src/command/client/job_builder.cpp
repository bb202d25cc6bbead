#include "command/client/job_builder.h"

#include <absl/strings/escaping.h>
#include <dlfcn.h>
#include <fmt/format.h>

#include "base/hash.h"
#include "command/client/executables.h"

namespace neap::command {
namespace {

namespace fs = std::filesystem;

/// The client and each site hold a tree in memory.
constexpr uint64_t kMaxTreeBytes = uint64_t{4} << 30;
/// Linux accepts 128 KiB for one argument.
constexpr size_t kMaxArgumentBytes = 100'000;

TreePacker create_packer(TreeDigests& digests, PartMap& parts) {
  return {kMaxTreeBytes, [&digests, &parts](std::string part) {
            digests.push_back(compute_digest(part));
            const auto bytes = std::make_shared<std::string>(std::move(part));
            parts.try_emplace(digests.back(), PartSource{bytes->size(), [bytes] { return *bytes; }});
          }};
}

/// Adds a file or directory. A link whose target is inside it stays a link, and any other is followed.
class SourceWalker {
 public:
  /// An image keeps its files' times, by which Python checks a compiled module, and often has unused dangling links.
  SourceWalker(TreePacker& packer, const CommandOptions& options, bool is_image)
      : packer_(packer), is_image_(is_image) {
    for (const fs::path& directory : options.excluded_directories) {
      excluded_directories_.insert(fs::weakly_canonical(fs::absolute(directory)));
    }
  }

  void add_source(const fs::path& source, const fs::path& path) {
    const fs::path root = fs::canonical(source);
    add_path(root, root, path);
  }

 private:
  void add_path(const fs::path& root, const fs::path& source, const fs::path& path) {
    const fs::file_status status = fs::symlink_status(source);
    if (fs::is_symlink(status) && fs::exists(source)) {
      if (const fs::path target = fs::canonical(source); is_inside(target, root)) {
        packer_.add_entry({path, FilePart::Kind::kLink, 0, target.lexically_relative(source.parent_path())});
      } else {
        add_source(target, path);
      }
    } else if (fs::is_regular_file(status)) {
      packer_.add_file(source, path, /*keeps_time=*/is_image_);
    } else if (fs::is_directory(status) && !excluded_directories_.contains(source)) {
      if (!open_directories_.insert(source).second) {
        throw std::runtime_error(fmt::format("a link to {} makes that directory contain itself", source.string()));
      }
      if (!path.empty() && !packer_.contains_path(path)) {
        packer_.add_entry({path, FilePart::Kind::kDirectory});
      }
      for (const fs::path& child : std::set<fs::path>(fs::directory_iterator(source), {})) {
        add_path(root, child, path / child.filename());
      }
      open_directories_.erase(source);
    } else if (!fs::is_directory(status) && !is_image_) {
      throw std::runtime_error(fmt::format(
          "the input {} is {}", source.string(),
          fs::is_symlink(status) ? "a link to a file that does not exist" : "neither a regular file nor a directory"));
    }
  }

  TreePacker& packer_;
  bool is_image_;
  std::set<fs::path> excluded_directories_;
  std::set<fs::path> open_directories_;
};

void check_arguments(const std::vector<std::string>& arguments) {
  for (const std::string& argument : arguments) {
    if (argument.size() > kMaxArgumentBytes || argument.find('\0') != std::string::npos) {
      throw std::runtime_error(fmt::format("the argument '{:.40}' has a NUL byte or more than {} bytes",
                                           argument.c_str(), kMaxArgumentBytes));
    }
  }
}

fs::path locate_module() {
  Dl_info library{};
  ::dladdr(reinterpret_cast<void*>(&Client::connect), &library);
  return fs::canonical(library.dli_fname).parent_path() / "neap" / "commands.so";
}

}  // namespace

PackedCommand pack_command(const CommandOptions& options) {
  for (const std::string& variable : options.environment) {
    if (variable.starts_with('=') || variable.find('=') == std::string::npos) {
      throw std::runtime_error(fmt::format("the variable '{}' does not have the form NAME=VALUE", variable));
    }
  }
  const ResolvedExecutable executable = resolve_executable(options);
  PackedCommand packed{{.arguments = executable.arguments,
                        .environment = options.environment,
                        .timeout_ms = options.timeout_ms,
                        .is_checked = options.is_checked}};
  for (const fs::path pattern : options.output_patterns) {
    // This accepts "./out/" for "out".
    const std::string text = (pattern / "").lexically_normal().parent_path();
    if (pattern.is_absolute() || is_inside(text, "..")) {
      throw std::runtime_error(fmt::format("the output '{}' is outside the working directory", pattern.string()));
    }
    packed.command.output_patterns.push_back(text.empty() ? "*" : text);
  }

  TreePacker image_packer = create_packer(packed.command.image, packed.parts);
  SourceWalker image_walker(image_packer, options, /*is_image=*/true);
  std::vector<fs::path> roots;
  for (const TreeSource& entry : options.image) {
    image_walker.add_source(entry.source, entry.path);
    roots.push_back(fs::canonical(entry.source));
  }
  for (const TreeSource& entry : executable.added_files) {
    image_walker.add_source(entry.source, entry.path);
  }
  for (const auto& [name, library] : list_linked_libraries(executable.binary, options.linked_files)) {
    const fs::path file = fs::canonical(library);
    if (std::ranges::none_of(roots, [&file](const fs::path& root) { return is_inside(file, root); })) {
      image_walker.add_source(file, kAddedLibraryDirectory / fs::path(name));
    }
  }
  image_packer.finish_tree();

  TreePacker file_packer = create_packer(packed.command.files, packed.parts);
  SourceWalker file_walker(file_packer, options, /*is_image=*/false);
  for (const fs::path& directory : options.input_directories) {
    file_walker.add_source(directory, fs::is_directory(directory) ? "" : directory.filename());
  }
  file_packer.finish_tree();
  return packed;
}

void JobBuilder::add_run(uint64_t index, std::vector<std::string> arguments, std::span<const FilePart> files) {
  if (job_.runs.size() == kMaxRunCount) {
    throw std::runtime_error(fmt::format("a job has at most {} runs", kMaxRunCount));
  }
  check_arguments(arguments);
  Run& run = job_.runs.emplace_back(Run{index, std::move(arguments)});
  TreePacker packer = create_packer(run.files, parts_);
  std::ranges::for_each(files, std::bind_front(&TreePacker::add_entry, &packer));
  packer.finish_tree();
}

std::string JobBuilder::compute_fingerprint() const {
  const Command& command = job_.command;
  return compute_digest(encode_value(std::tuple(command.arguments, command.environment, command.output_patterns,
                                                command.image, command.files, job_.runs)));
}

std::optional<Submission> JobBuilder::make_submission(const std::function<bool(uint64_t index)>& is_complete,
                                                      bool is_verified) const {
  Job job = job_;
  job.fingerprint = compute_fingerprint();
  job.run_count = job.runs.size();
  job.command.is_verified = is_verified;
  std::erase_if(job.runs, [&](const Run& run) { return is_complete(run.index); });
  if (job.runs.empty()) {
    return std::nullopt;
  }
  const std::string command_digest = compute_digest(encode_value(job.command));
  for (const Run& run : job.runs) {
    job.run_checksums.push_back(compute_run_checksum(command_digest, run));
  }
  Submission submission{
      .module_path = locate_module(),
      .name = fs::path(job.command.arguments.back()).filename(),
      .inputs = {{.key = std::string(kJobInputKey), .produce_value = [value = encode_value(job)] { return value; }}}};
  for (const auto& [digest, part] : parts_) {
    Sha256Digest digest_bytes{};
    std::ranges::copy(absl::HexStringToBytes(digest), digest_bytes.begin());
    submission.inputs.push_back(
        {.key = digest, .produce_value = part.copy_part, .digest = digest_bytes, .byte_count = part.byte_count});
  }
  return submission;
}

}  // namespace neap::command
