#include "command/client/executables.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <fstream>

namespace neap::command {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLoaderPath = "/lib64/ld-linux-x86-64.so.2";
/// What Linux reads of a #! line.
constexpr size_t kHeadBytes = 256;

bool is_executable_file(const fs::path& path) { return ::access(path.c_str(), X_OK) == 0 && fs::is_regular_file(path); }

std::string read_head(const fs::path& file) {
  std::string head(kHeadBytes, '\0');
  head.resize(std::ifstream(file).read(head.data(), std::ssize(head)).gcount());
  return head;
}

std::optional<fs::path> find_in_image(const CommandOptions& options, const fs::path& path) {
  for (const TreeSource& entry : options.image) {
    const fs::path file = path == entry.path ? entry.source : entry.source / path.lexically_relative(entry.path);
    if (is_inside(path, entry.path) && is_executable_file(file)) {
      return file;
    }
  }
  return std::nullopt;
}

fs::path find_on_this_machine(const std::string& name) {
  const char* search_path = name.find('/') == std::string::npos ? std::getenv("PATH") : nullptr;
  for (const absl::string_view directory : absl::StrSplit(search_path != nullptr ? search_path : "", ':')) {
    if (fs::path file = fs::path(std::string(directory)) / name; is_executable_file(file)) {
      return file;
    }
  }
  throw std::runtime_error(fmt::format("cannot find the executable '{}'", name));
}

/// Puts the executable `name` before the arguments of `resolved`.
void prepend_executable(const CommandOptions& options, const std::string& name, ResolvedExecutable& resolved) {
  const auto prepend_file = [&resolved](const fs::path& file, const fs::path& site_path) {
    resolved.binary = file;
    resolved.arguments.insert(resolved.arguments.begin(), site_path);
  };
  const fs::path path = name;
  if (!path.has_parent_path()) {
    if (const std::optional<fs::path> file = find_in_image(options, "bin" / path)) {
      return prepend_file(*file, kImagePlaceholder / ("bin" / path));
    }
  } else if (path.is_relative() && !is_inside(path.lexically_normal(), "..")) {
    for (const fs::path& directory : options.input_directories) {
      if (is_executable_file(directory / path)) {
        return prepend_file(directory / path, path);
      }
    }
  }
  const fs::path file = find_on_this_machine(name);
  // An executable of the image may find its libraries and data relative to its own path.
  for (const TreeSource& entry : options.image) {
    if (const fs::path root = fs::canonical(entry.source); entry.path.empty() && is_inside(fs::canonical(file), root)) {
      return prepend_file(file, kImagePlaceholder / fs::canonical(file).lexically_relative(root));
    }
  }
  resolved.added_files.push_back({file, kAddedProgramDirectory / file.filename()});
  prepend_file(file, fs::path(kImagePlaceholder) / resolved.added_files.back().path);
}

/// Returns the interpreter of `script` and its arguments.
std::vector<std::string> read_interpreter(const fs::path& script) {
  std::vector<std::string> words;
  if (const std::string head = read_head(script); head.starts_with("#!")) {
    words = absl::StrSplit(head.substr(2, head.find('\n') - 2), absl::ByAnyChar(" \t\r"), absl::SkipEmpty());
  }
  if (!words.empty() && words[0].ends_with("/env")) {
    words.erase(words.begin(), words.begin() + (words.size() > 1 && words[1] == "-S" ? 2 : 1));
  }
  if (words.empty()) {
    throw std::runtime_error(
        fmt::format("{} is neither an ELF executable nor a script with a #! line", script.string()));
  }
  return words;
}

/// Returns the lines "NAME => PATH (ADDRESS)", as ldd does, or nothing for a file that is not linked dynamically.
std::string run_loader(const fs::path& file, const std::string& search_path) {
  const FileDescriptor output(::memfd_create("neap-libraries", MFD_CLOEXEC), "memfd_create");
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  const absl::Cleanup destroy_actions = [&actions] { ::posix_spawn_file_actions_destroy(&actions); };
  ::posix_spawn_file_actions_adddup2(&actions, output.get_number(), STDOUT_FILENO);
  ::posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, "/dev/null", O_WRONLY, 0);
  std::string path = fs::canonical(file);
  std::string path_variable = "LD_LIBRARY_PATH=" + search_path;
  const std::array<char*, 3> arguments{const_cast<char*>(kLoaderPath), path.data()};
  // Unlike the option --list, this continues after a missing library.
  const std::array<char*, 3> environment{const_cast<char*>("LD_TRACE_LOADED_OBJECTS=1"), path_variable.data()};
  pid_t process = 0;
  if (const int error = ::posix_spawn(&process, kLoaderPath, &actions, nullptr, arguments.data(), environment.data())) {
    throw fmt::system_error(error, "cannot run {}", kLoaderPath);
  }
  TEMP_FAILURE_RETRY(::waitpid(process, nullptr, 0));
  std::ifstream listing(output.get_path());
  return {std::istreambuf_iterator<char>(listing), {}};
}

}  // namespace

ResolvedExecutable resolve_executable(const CommandOptions& options) {
  ResolvedExecutable resolved;
  prepend_executable(options, options.executable, resolved);
  if (!read_head(resolved.binary).starts_with("\177ELF")) {
    const std::vector<std::string> words = read_interpreter(resolved.binary);
    resolved.arguments.insert(resolved.arguments.begin(), words.begin() + 1, words.end());
    const fs::path name = fs::path(words[0]).filename();
    prepend_executable(options, find_in_image(options, "bin" / name) ? name.string() : words[0], resolved);
  }
  return resolved;
}

std::map<std::string, fs::path> list_linked_libraries(const fs::path& executable,
                                                      const std::vector<fs::path>& plugins) {
  const char* variable = std::getenv("LD_LIBRARY_PATH");
  const std::string search_path = variable != nullptr ? variable : "";
  std::string listing = run_loader(executable, search_path);
  // A plugin can rely on the search path of its executable, as conda's Python extensions do.
  const std::string own_directory = fs::canonical(executable).parent_path().parent_path() / "lib";
  for (const fs::path& plugin : plugins) {
    listing +=
        run_loader(plugin, search_path.empty() ? own_directory : fmt::format("{}:{}", search_path, own_directory));
  }
  std::map<std::string, fs::path> libraries;
  for (const std::string& line : std::vector<std::string>(absl::StrSplit(listing, '\n'))) {
    const std::pair<std::string, std::string> fields = absl::StrSplit(line.substr(0, line.rfind(" (0x")), " => ");
    const std::string name = fs::path(std::string(absl::StripAsciiWhitespace(fields.first))).filename();
    if (fields.second.find('/') != std::string::npos && std::ranges::count(kSiteLibraries, name) == 0) {
      libraries.try_emplace(name, fields.second);
    }
  }
  return libraries;
}

}  // namespace neap::command
