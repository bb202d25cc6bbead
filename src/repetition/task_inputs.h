// What a site needs to run a task again, and the digests by which two runs are compared.
#pragma once

#include <optional>

#include "base/codec.h"
#include "base/hash.h"
#include "task/task.h"

namespace neap {

/// All that determines the result of a task. Stored audits hold this encoding.
struct TaskInputs {
  Task task;
  std::vector<ItemSnapshot> requested_items;  ///< In the order of the task's requests.
};

/// A task with its module. Stored audits hold this encoding.
struct RepeatableTask {
  Sha256Digest module_digest{};
  Message inputs;  ///< From encode_task_inputs().
  uint64_t run_time_ns = 0;
};

/// Returns the encoded TaskInputs with which a repetition must give `result`, also if the task is fused or a batch.
Message encode_task_inputs(TaskInputs inputs, const TaskResult& result);

inline constexpr uint64_t kNoDigest = 0;

uint64_t compute_digest(const Message& message);
/// Covers every effect of `result`, and nothing that depends on timing. A large value counts by the checksums that the
/// worker has computed, so its bytes are not read. A small value that was damaged after its task must not look like a
/// wrong result, and gives kNoDigest.
uint64_t compute_result_digest(const TaskResult& result);
/// Stands for the result of a run that got `answer_count` items, and no answer to its request for `access`.
uint64_t compute_request_digest(size_t answer_count, const abi::Access& access);

/// Identifies a large buffer within one attempt's part of a shard. It is never 0.
using BodyId = uint64_t;

/// Returns the buffers of `result` that records hold as attachments.
std::vector<Buffer*> list_output_bodies(TaskResult& result);
uint64_t count_body_bytes(std::span<Buffer* const> bodies);

/// Returns the attachment that stands for body `id` in a message. It is shorter than any real attachment.
Buffer make_body_reference(BodyId id);
std::optional<BodyId> parse_body_reference(const Buffer& attachment);

}  // namespace neap
