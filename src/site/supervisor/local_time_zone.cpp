#include "supervisor/local_time_zone.h"

#include <fmt/format.h>

#include <bit>
#include <ctime>
#include <vector>

#include "base/system_call.h"

namespace neap {
namespace {

void append_big_endian(std::string& bytes, std::initializer_list<size_t> words) {
  for (const size_t word : words) {
    const auto word_bytes = std::bit_cast<std::array<char, 4>>(static_cast<uint32_t>(word));
    bytes.append(word_bytes.rbegin(), word_bytes.rend());
  }
}

/// Returns a TZif file (RFC 8536) with one transition, to standard time in 1970, after which `rule` applies.
std::string make_zone_file(std::string_view rule, std::string_view standard_name, long standard_offset_s) {
  constexpr size_t kReservedBytes = 15;
  std::string bytes;
  for (const size_t time_bytes : {4, 8}) {  // The blocks of versions 1 and 2.
    bytes.append("TZif2").append(kReservedBytes, '\0');
    append_big_endian(bytes, {0, 0, 0, /*timecnt=*/1, /*typecnt=*/1, /*charcnt=*/standard_name.size() + 1});
    bytes.append(time_bytes + 1, '\0');  // The transition's time and type index.
    append_big_endian(bytes, {static_cast<size_t>(standard_offset_s)});
    bytes.append(2, '\0').append(standard_name).push_back('\0');  // isdst and desigidx precede the name.
  }
  return fmt::format("{}\n{}\n", bytes, rule);
}

absl::TimeZone load_local_time_zone() {
  const char* rule = std::getenv("TZ");
  absl::TimeZone zone = absl::LocalTimeZone();
  if (rule == nullptr || zone != absl::UTCTimeZone()) {
    return zone;
  }
  ::tzset();
  // Abseil caches zones by path, so both files are open at once. The suffix is glibc's default for daylight saving.
  std::vector<FileDescriptor> files;
  for (const char* suffix : {"", ",M3.2.0,M11.1.0"}) {
    const std::string bytes = make_zone_file(std::string(rule) + suffix, ::tzname[0], -::timezone);
    const FileDescriptor& file = files.emplace_back(create_memory_file("neap-time-zone", bytes.size()));
    check_system_call(::write(file.get_number(), bytes.data(), bytes.size()), "write");
    if (absl::LoadTimeZone(file.get_path(), &zone)) {
      return zone;
    }
  }
  return absl::FixedTimeZone(static_cast<int>(-::timezone));
}

}  // namespace

absl::TimeZone get_local_time_zone() {
  static const absl::TimeZone kZone = load_local_time_zone();
  return kZone;
}

}  // namespace neap
