// Lets a task continue on another site. The module of `neap exec` uses it to repeat a command there. It is no part of
// the SDK, since such a task is not a function of its inputs.
//
// The task spawns kSiteChoiceCount frames with no slots, and emits a last value with kSiteChoiceKey. Frame N is meant
// for a pool with N + 1 working sites, counting briefly suspended ones, and the last also for larger ones. The commit
// drops the value and all frames but that one, and sends it to the next working site by id. It may still be stolen, and
// so return to the first site.
#pragma once

#include <cstdint>
#include <string_view>

namespace neap {

inline constexpr uint32_t kSiteChoiceCount = 4;
inline constexpr std::string_view kSiteChoiceKey("\0neap\0site-choice", 17);
/// The value of a task that has done nothing but pass its work on. It must not replace a run that is under way.
inline constexpr std::string_view kDeclinedValue = "declined";
/// As kDeclinedValue, but the site may take the frame back, and would then run it.
inline constexpr std::string_view kDeferredValue = "deferred";

}  // namespace neap
