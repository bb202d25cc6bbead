#include "command/runner/environment.h"

#include <absl/strings/str_replace.h>
#include <dlfcn.h>
#include <fmt/format.h>
#include <gnu/libc-version.h>

#include <map>

#include "command/file_tree.h"

namespace neap::command {
namespace {

namespace fs = std::filesystem;

/// 2000-01-01T00:00:00Z. Run N starts N seconds later.
constexpr uint64_t kStartUnixS = 946'684'800;
constexpr std::string_view kPinningLibrary = "libneap_pinning.so";

/// Libraries that select code by CPU get the oldest that all x86-64 desktops run, and one thread.
const std::map<std::string, std::string> kPinnedVariables{
    {"GLIBC_TUNABLES", "glibc.cpu.hwcaps=-AVX,-AVX2,-AVX512F,-FMA,-FMA4"},
    {"OPENBLAS_CORETYPE", "Nehalem"},
    {"MKL_CBWR", "COMPATIBLE"},
    {"NPY_ENABLE_CPU_FEATURES", "SSE2"},
    {"OMP_NUM_THREADS", "1"},
    {"OPENBLAS_NUM_THREADS", "1"},
    {"MKL_NUM_THREADS", "1"},
    {"PYTHONHASHSEED", "0"},
    {"PYTHONUTF8", "1"},
    {"PYTHONDONTWRITEBYTECODE", "1"},
    {"LC_ALL", "C"},
    {"TZ", "UTC0"},
    {"USER", "neap"},
};

fs::path find_glibc_directory() {
  Dl_info library{};
  ::dladdr(reinterpret_cast<void*>(&::gnu_get_libc_version), &library);
  return fs::canonical(library.dli_fname).parent_path();
}

std::string compute_seed(const RunRequest& request) {
  return compute_digest(encode_value(std::tuple(request.command.files, request.run))).substr(0, 16);
}

}  // namespace

Launch prepare_launch(const RunRequest& request, const fs::path& image_directory, const fs::path& run_directory) {
  const fs::path pinning_directory = fs::read_symlink("/proc/self/exe").parent_path().parent_path() / "lib" / "neap";
  const fs::path glibc_directory = find_glibc_directory();
  const fs::path home = run_directory / "home";
  const fs::path random_counter = run_directory / "random_counter";
  const std::string image = image_directory.string();
  if (image.find_first_of(":;") != std::string::npos) {
    throw std::runtime_error(fmt::format("the path {} has a ':' or ';', so it cannot be in LD_LIBRARY_PATH", image));
  }

  Launch launch{.working_directory = run_directory / "work",
                .output_file = run_directory / "stdout",
                .error_file = run_directory / "stderr"};
  fs::create_directory(home);
  launch.paths.writable = {launch.working_directory, home, "/dev/null"};
  for (const fs::path& file : {launch.output_file, launch.error_file, random_counter}) {
    check_system_call(FileDescriptor(file, O_WRONLY | O_CREAT).get_number(), file.c_str());
    launch.paths.writable.push_back(file);
  }
  // system() and scripts name the first two by their absolute paths.
  launch.paths.readable = {"/bin/sh", "/usr/bin/env", "/dev/zero", "/dev/urandom"};
  for (const std::string_view name : kSiteLibraries) {
    launch.paths.readable.push_back(glibc_directory / name);
  }
  std::erase_if(launch.paths.readable, [](const fs::path& path) { return !fs::exists(path); });
  launch.paths.readable.insert(launch.paths.readable.end(), {image_directory, pinning_directory / kPinningLibrary});

  std::map<std::string, std::string> variables = kPinnedVariables;
  variables.insert({
      {"PATH", fmt::format("{0}/{1}:{0}/bin", image, kAddedProgramDirectory)},
      {"LD_LIBRARY_PATH", fmt::format("{0}:{1}/{2}:{1}/lib:{3}", glibc_directory.string(), image,
                                      kAddedLibraryDirectory, pinning_directory.string())},
      {"LD_PRELOAD", std::string(kPinningLibrary)},  // A path could contain a space, which separates names here.
      {"HOME", home},
      {"TMPDIR", home},
      {"NEAP_RUN", std::to_string(request.run.index)},
      {"NEAP_START_TIME", std::to_string(kStartUnixS + request.run.index)},
      {"NEAP_RANDOM_SEED", compute_seed(request)},
      {"NEAP_RANDOM_COUNTER", random_counter},
  });
  const auto insert_image = [&image](const std::string& text) {
    return absl::StrReplaceAll(text, {{std::string(kImagePlaceholder), image}});
  };
  for (const std::string& variable : request.command.environment) {
    const size_t name_length = variable.find('=');
    variables[variable.substr(0, name_length)] = insert_image(variable.substr(name_length + 1));
  }
  for (const auto& [name, value] : variables) {
    // NumPy before 1.25 has only the second variable, and later versions refuse both together.
    if (name != "NPY_ENABLE_CPU_FEATURES" || !variables.contains("NPY_DISABLE_CPU_FEATURES")) {
      launch.environment.push_back(fmt::format("{}={}", name, value));
    }
  }
  std::ranges::transform(request.command.arguments, std::back_inserter(launch.arguments), insert_image);
  std::ranges::copy(request.run.arguments, std::back_inserter(launch.arguments));
  return launch;
}

}  // namespace neap::command
