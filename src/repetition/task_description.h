#pragma once

#include "membership/working_sites.h"
#include "repetition/task_inputs.h"

namespace neap {

/// All that is needed to run a task on another site.
struct TaskDescription {
  TaskInputs inputs;
  std::string microthread_name;
  Sha256Digest module_digest{};
  SiteFilter site_filter;
  std::set<ShardId> peer_shards;  ///< Of the same attempt, so their sites are likely to have run the microthread.
};

}  // namespace neap
