#pragma once

#include "catalog/catalog_protocol.h"

namespace neap {

/// A ProgramStatus in the encoding of disk format 1. The ProgramCheckpointer stores its `checkpoint`.
class StoredProgramStatus : public catalog::ProgramStatus {
 public:
  explicit StoredProgramStatus(const catalog::ProgramStatus& status) : ProgramStatus(status) {}
  StoredProgramStatus() = default;
  using ProgramStatus::operator=;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(program, name, phase, error, attempt_number, deadline_unix_ms, submit_unix_ms, end_unix_ms, task_count,
            run_time_ns, completed_units, total_units, shard_count, log);
  }
};

}  // namespace neap
