// The rules on a task's effects. The host applies them to each call of a module, and the site applies them again to
// each result, because a module can overwrite its worker's memory. Each function throws TaskError for a violation.
#pragma once

#include <fmt/core.h>

#include <stdexcept>

#include "task/task.h"

namespace neap {

/// The limit on the bytes of one task's buffered effects. Each effect counts kEffectOverheadBytes beyond its data.
inline constexpr uint64_t kMaxTaskEffectBytes = 1U << 30U;
inline constexpr uint64_t kEffectOverheadBytes = 128;

class TaskError : public std::runtime_error {
 public:
  template <class... Arguments>
  explicit TaskError(fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...)) {}
};

void check_limit(std::string_view quantity, uint64_t value, uint64_t limit);
void check_item_name(std::string_view name);
void check_writable_item(const ItemId& item);
/// Checks an access that a running task makes: a read or a write.
void check_direct_access(const abi::Access& access);
void check_delta(const ItemId& item, AccessMode mode, uint64_t offset, uint64_t size);
void check_new_frame(const NewFrame& frame, size_t microthread_count);
void check_new_frame(const abi::FrameSpec& spec, bool is_update, size_t microthread_count);
void check_token(const Token& token);
void check_keyed_token(const KeyedToken& token, size_t microthread_count);

void check_fusion_report(const Task& task, const TaskResult& result);
/// Checks all else that task/task.h guarantees of a result.
void check_task_result(const TaskResult& result, size_t microthread_count);

}  // namespace neap
