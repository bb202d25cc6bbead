#pragma once

#include "task/site_choice.h"
#include "task/task.h"

namespace neap {

inline bool has_site_choice(const TaskResult& result) {
  return !result.outputs.empty() && result.outputs.back().key == kSiteChoiceKey &&
         result.frames.size() == kSiteChoiceCount;
}

/// Returns whether the task has only passed its work on.
inline bool is_declined(const TaskResult& result) {
  return has_site_choice(result) && !result.outputs.back().value.empty();
}

}  // namespace neap
