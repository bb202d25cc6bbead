#include "worker/inspection/module_inspection.h"

#include <elf.h>

#include <cstring>
#include <stdexcept>
#include <string_view>
#include <vector>

namespace neap {
namespace {

using Bytes = std::span<const std::byte>;

// Each list has a space before and after every name.

/// Functions that are not correctly rounded, so their bits depend on the CPU or on the version of glibc.
constexpr std::string_view kMathFunctions =
    " acos acosh asin asinh atan atan2 atanh cbrt cos cosh erf erfc exp exp10 exp2 expm1 gamma hypot j0 j1 jn lgamma"
    " log log10 log1p log2 pow sin sincos sinh tan tanh tgamma y0 y1 yn cabs cacos cacosh carg casin casinh catan"
    " catanh ccos ccosh cexp clog clog10 cpow csin csinh csqrt ctan ctanh ";
constexpr std::string_view kClockFunctions =
    " clock clock_gettime ftime getrusage gettimeofday time times timespec_get"
    " _ZNSt6chrono3_V212steady_clock3nowEv _ZNSt6chrono3_V212system_clock3nowEv ";
/// Entropy sources, and generators whose hidden state would carry over between the tasks of a worker.
constexpr std::string_view kRandomFunctions =
    " arc4random arc4random_buf arc4random_uniform drand48 getentropy getrandom lrand48 mrand48 rand random"
    " _ZNSt13random_device9_M_getvalEv ";
/// They make no system call, so the sandbox cannot forbid them.
constexpr std::string_view kMachineFunctions =
    " __getauxval __rseq_offset __x86_get_cpu_features __x86_get_cpuid_feature_leaf getauxval getcpu"
    " gnu_get_libc_version mallinfo mallinfo2 malloc_usable_size pthread_getcpuclockid sched_getcpu ";
/// They keep state in a library's variables, which a worker does not restore after a task.
constexpr std::string_view kStatefulFunctions =
    " hcreate hsearch lcong48 pthread_setspecific putenv setenv tss_set _ZNSt6locale6globalERKS_"
    " _ZNSt3pmr20set_default_resourceEPNS_15memory_resource_E ";
constexpr std::string_view kLookupFunctions = " dlsym dlvsym ";
/// A worker has loaded these. The sanitizers' are for a module that runs in the client's process. check_module.cmake
/// has the same list.
constexpr std::string_view kLibraries = " ld-linux-x86-64 libc libm libgcc_s libstdc++ libasan libubsan ";

bool contains_name(std::string_view list, std::string_view name) {
  return name.size() < list.size() && list.find(std::string(" ").append(name).append(" ")) != std::string_view::npos;
}

/// Also recognizes the variants of a function: powf, powl, lgamma_r, __pow_finite and the vectorized _ZGVdN4vv_pow.
bool is_inexact_math_function(std::string_view name) {
  if (name.starts_with("_ZGV")) {
    name.remove_prefix(name.rfind('_') + 1);
  } else if (name.ends_with("_finite") || name.ends_with("_r")) {
    name = name.substr(0, name.rfind('_'));
    name.remove_prefix(name.starts_with("__") ? 2 : 0);
  }
  for (const std::string_view suffix : {"", "f", "l", "f32", "f64", "f128"}) {
    if (name.ends_with(suffix) && contains_name(kMathFunctions, name.substr(0, name.size() - suffix.size()))) {
      return true;
    }
  }
  return false;
}

void check_import(std::string_view name) {
  std::string_view reason;
  if (is_inexact_math_function(name)) {
    reason = "whose result depends on the machine; use the SDK's math functions";
  } else if (contains_name(kClockFunctions, name)) {
    reason = "which reads a clock; a program's output must depend only on its input";
  } else if (contains_name(kRandomFunctions, name)) {
    reason = "which is a random source; use a generator seeded from the task's arguments";
  } else if (contains_name(kMachineFunctions, name)) {
    reason = "whose result differs between processes or between machines";
  } else if (contains_name(kStatefulFunctions, name)) {
    reason = "which leaves state for other tasks; pass the state in arguments, tokens or items";
  } else if (contains_name(kLookupFunctions, name)) {
    reason = "which can find a function that is refused; call functions directly";
  } else {
    return;
  }
  throw std::invalid_argument(std::string("the module imports '").append(name).append("', ").append(reason));
}

Bytes get_range(Bytes bytes, uint64_t offset, uint64_t size) {
  if (offset > bytes.size() || size > bytes.size() - offset) {
    throw std::invalid_argument("the module is truncated or corrupt: an ELF table points outside the file");
  }
  return bytes.subspan(offset, size);
}

template <class Entry>
Entry read_entry(Bytes table, uint64_t index) {
  Entry entry;
  std::memcpy(&entry, get_range(table, index * sizeof entry, sizeof entry).data(), sizeof entry);
  return entry;
}

std::string_view read_name(Bytes strings, uint64_t offset) {
  const auto* name = reinterpret_cast<const char*>(get_range(strings, offset, 1).data());
  return {name, ::strnlen(name, strings.size() - offset)};
}

Elf64_Ehdr read_header(Bytes code) {
  if (code.size() < sizeof(Elf64_Ehdr) || std::memcmp(code.data(), ELFMAG, SELFMAG) != 0) {
    throw std::invalid_argument("the module is not an ELF file");
  }
  const auto header = read_entry<Elf64_Ehdr>(code, 0);
  if (header.e_ident[EI_CLASS] != ELFCLASS64 || header.e_machine != EM_X86_64 || header.e_type != ET_DYN) {
    throw std::invalid_argument("the module is not an x86-64 shared object");
  }
  return header;
}

void check_libraries(Bytes entries, Bytes strings) {
  for (size_t index = 0; index < entries.size() / sizeof(Elf64_Dyn); ++index) {
    if (const auto entry = read_entry<Elf64_Dyn>(entries, index); entry.d_tag == DT_NEEDED) {
      const std::string_view name = read_name(strings, entry.d_un.d_val);
      if (!contains_name(kLibraries, name.substr(0, name.find(".so")))) {
        throw std::invalid_argument(
            std::string("the module needs ")
                .append(name)
                .append(", but a site provides only libc, libstdc++ and libgcc_s; link it statically"));
      }
    }
  }
}

/// Returns whether the module runs commands.
bool check_module(Bytes code) {
  const Elf64_Ehdr header = read_header(code);
  const Bytes sections = get_range(code, header.e_shoff, header.e_shnum * sizeof(Elf64_Shdr));
  bool exports_module = false;
  bool runs_commands = false;
  std::vector<Elf64_Word> unread_types{SHT_DYNSYM, SHT_DYNAMIC};
  for (size_t section_index = 0; section_index < header.e_shnum; ++section_index) {
    const auto section = read_entry<Elf64_Shdr>(sections, section_index);
    // Each type is read once, which bounds the time for a malformed file.
    if (std::erase(unread_types, section.sh_type) == 0) {
      continue;
    }
    const auto string_section = read_entry<Elf64_Shdr>(sections, section.sh_link);
    const Bytes strings = get_range(code, string_section.sh_offset, string_section.sh_size);
    const Bytes entries = get_range(code, section.sh_offset, section.sh_size);
    if (section.sh_type == SHT_DYNAMIC) {
      check_libraries(entries, strings);
      continue;
    }
    for (size_t symbol_index = 0; symbol_index < entries.size() / sizeof(Elf64_Sym); ++symbol_index) {
      const auto symbol = read_entry<Elf64_Sym>(entries, symbol_index);
      const std::string_view name = read_name(strings, symbol.st_name);
      if (symbol.st_shndx == SHN_UNDEF) {
        check_import(name);
        runs_commands = runs_commands || name == "neap_has_command_runner";
      } else if (name == "neap_get_module") {
        exports_module = true;
      }
    }
  }
  if (!exports_module) {
    throw std::invalid_argument("the module does not export 'neap_get_module'; build it with the Neap SDK");
  }
  return runs_commands;
}

}  // namespace

std::optional<std::string> inspect_module(std::span<const std::byte> code) {
  try {
    check_module(code);
    return std::nullopt;
  } catch (const std::invalid_argument& error) {
    return error.what();
  }
}

bool needs_command_runner(std::span<const std::byte> code) { return check_module(code); }

}  // namespace neap
