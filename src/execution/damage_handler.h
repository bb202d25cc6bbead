#pragma once

#include "execution/attempt_link.h"

namespace neap {

/// Has the shard repair the damaged value that `description` names, or fails the program if it cannot.
void repair_value(AttemptLink& link, std::string_view description);

/// Tells the tasks that failed because of damaged memory from those whose microthread is at fault.
class DamageHandler {
 public:
  explicit DamageHandler(AttemptLink& link) : link_(link) {}

  /// Returns true if damage explains `failure`, and has been dealt with. The caller then only discards the run.
  bool handle_failure(const TaskInputs& inputs, const TaskResult& failure);

 private:
  /// Returns the description of a damaged one of the site's own copies of `inputs`.
  std::optional<std::string> find_damaged_input(const TaskInputs& inputs) const;

  AttemptLink& link_;
  uint32_t retry_count_ = 0;
};

}  // namespace neap
