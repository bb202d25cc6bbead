#include "tool/rain_unit.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <map>

namespace flood {

std::optional<RainUnit> find_rain_unit(const std::string& unit) {
  static const std::map<std::string, double> kDepthsMm = {{"mm", 1},   {"kgm-2", 1}, {"kg/m2", 1},   {"cm", 10},
                                                          {"m", 1000}, {"in", 25.4}, {"inch", 25.4}, {"inches", 25.4}};
  static const std::map<std::string, double> kDurationsS = {{"s", 1},       {"min", 60},  {"h", 3600},   {"hr", 3600},
                                                            {"hour", 3600}, {"d", 86400}, {"day", 86400}};
  std::string key = absl::StrReplaceAll(absl::AsciiStrToLower(unit), {{" per ", "/"}, {"_per_", "/"}});
  std::erase_if(key,
                [](char character) { return std::string_view(" []()^*.").find(character) != std::string_view::npos; });
  for (const auto& [depth, depth_mm] : kDepthsMm) {
    if (key == depth) {
      return RainUnit{depth_mm};
    }
    const std::string suffix = key.starts_with(depth) ? key.substr(depth.size()) : "";
    for (const auto& [duration, duration_s] : kDurationsS) {
      if (suffix == "/" + duration || suffix == duration + "-1" || (depth == "kg/m2" && suffix == duration)) {
        return RainUnit{depth_mm * 3600 / duration_s, true};
      }
    }
  }
  return std::nullopt;
}

}  // namespace flood
