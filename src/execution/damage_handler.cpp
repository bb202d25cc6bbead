#include "execution/damage_handler.h"

#include <fmt/core.h>

namespace neap {
namespace {

/// If a worker's own copies are damaged more often, the program's stray writes are the cause.
constexpr uint32_t kMaxRetryCount = 16;

}  // namespace

void repair_value(AttemptLink& link, std::string_view description) {
  if (!link.get_shard().report_damage(
          fmt::format("{} of program {}", description, format_uid(link.get_id().program)))) {
    link.fail_program(
        fmt::format("checksum mismatch in {}, which has no other copy: a stray write or faulty memory has changed it",
                    description));
  }
}

bool DamageHandler::handle_failure(const TaskInputs& inputs, const TaskResult& failure) {
  if (const auto description = find_damaged_input(inputs)) {
    repair_value(link_, *description);
    return true;
  }
  if (failure.error_kind != TaskErrorKind::kDamage || ++retry_count_ > kMaxRetryCount) {
    return false;
  }
  link_.get_platform().logger.warn("a task of program {} runs again: {}", format_uid(link_.get_id().program),
                                   failure.error);
  return true;
}

std::optional<std::string> DamageHandler::find_damaged_input(const TaskInputs& inputs) const {
  if (!inputs.task.arguments.is_intact()) {
    return "the arguments of " + link_.get_microthread_name(inputs.task.microthread);
  }
  if (!std::ranges::all_of(inputs.task.slots, &Buffer::is_intact)) {
    return "a token for " + link_.get_microthread_name(inputs.task.microthread);
  }
  for (const FusedFrame& frame : inputs.task.fusion.keyed_frames) {
    if (!frame.spec.arguments.is_intact() ||
        std::ranges::any_of(frame.slots, [](const auto& slot) { return slot && !slot->is_intact(); })) {
      return "a frame of " + link_.get_microthread_name(inputs.task.microthread);
    }
  }
  for (const auto* items : {&inputs.task.items, &inputs.task.fusion.items, &inputs.requested_items}) {
    for (const ItemSnapshot& item : *items) {
      if (!item.body.is_intact()) {
        return link_.get_item_description(item.access.item);
      }
    }
  }
  return std::nullopt;
}

}  // namespace neap
