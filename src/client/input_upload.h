#pragma once

#include <set>

#include "client/request_channel.h"

namespace neap {

struct UploadedInputs {
  std::set<ShardId> shards;          ///< See StartProgram::input_shards.
  uint64_t archived_byte_count = 0;  ///< Includes the bodies that the cluster already had.
};

/// Saves the module, the inputs and the data sets of a program that has been created. A large input and each file of a
/// data set become references to bodies (memory/input_reference.h).
UploadedInputs upload_inputs(RequestChannel& channel, const ProgramUid& program, const Buffer& module_code,
                             const Submission& submission);

/// Throws kInvalid if `byte_count` exceeds `max_byte_count`.
void check_size(std::string_view subject, size_t byte_count, size_t max_byte_count);

}  // namespace neap
