#include "tool/rainfall_ensemble.h"

#include <algorithm>
#include <fstream>
#include <set>

#include "tool/error.h"

namespace flood {
namespace {

bool has_same_content(const std::filesystem::path& first_path, const std::filesystem::path& second_path) {
  std::ifstream first(first_path, std::ios::binary);
  std::ifstream second(second_path, std::ios::binary);
  using Iterator = std::istreambuf_iterator<char>;
  return first && second && std::equal(Iterator(first), Iterator(), Iterator(second), Iterator());
}

bool is_same_ensemble(const MemberLabel& first, const MemberLabel& second) {
  return !first.ensemble_key.empty() && first.ensemble_key == second.ensemble_key;
}

bool is_repeated_member(const RainfallMember& first, const RainfallMember& second) {
  if (first.label != second.label) {
    return false;
  }
  if (first.label.has_number && is_same_ensemble(first.label, second.label)) {
    return true;
  }
  constexpr auto kDepth = &RainSample::cumulative_m;
  // The files of two dry members that have no numbers may be equal.
  return std::ranges::equal(first.samples, second.samples, {}, kDepth, kDepth) &&
         (first.label.has_number || std::ranges::max(first.samples, {}, kDepth).cumulative_m > 0) &&
         has_same_content(first.path, second.path);
}

}  // namespace

void check_member_consistency(std::span<const RainfallMember> members) {
  for (const RainfallMember& member : members) {
    for (const RainfallMember& other : members) {
      if (member.file_index == other.file_index) {
        continue;
      }
      if (member.samples.back().time_s < other.samples.back().time_s ||
          (is_same_ensemble(member.label, other.label) && member.samples.size() < other.samples.size())) {
        throw_error(
            "rainfall {}: the file is truncated or incomplete: it lacks times within the forecast that {} has; supply "
            "them, or reduce duration_s",
            member.path.string(), other.path.string());
      }
      if (other.file_index < member.file_index && is_repeated_member(member, other)) {
        throw_error("rainfall {}: the file repeats a member of {}; supply each member once", member.path.string(),
                    other.path.string());
      }
    }
  }
}

void check_ensemble_completeness(std::span<const RainfallMember> members, int declared_count) {
  const auto reject_ensemble = [&](const std::string& cause) {
    throw_error(
        "rainfall {}: the ensemble is incomplete: {}; supply the others, or set member_count = {} in [rainfall_grid] "
        "to use this subset",
        members[0].path.string(), cause, members.size());
  };
  if (std::ssize(members) < declared_count) {
    reject_ensemble(fmt::format("it declares {} members, but has {}", declared_count, members.size()));
  }
  std::set<int> numbers;
  for (const RainfallMember& member : members) {
    if (member.label.has_number) {
      numbers.insert(member.label.number);
    }
  }
  const auto number = std::ranges::adjacent_find(numbers, [](int first, int second) { return first + 1 < second; });
  if (number != numbers.end()) {
    reject_ensemble(fmt::format("it has the members {} and {}, but none in between", *number, *std::next(number)));
  }
}

}  // namespace flood
