// Selects the tasks of one attempt in one shard that are audited.
//
// Each task that the site's sample draws adds its run time to the *debt* of its microthread, and each audit subtracts
// its own. A task is audited if there is a debt and its inputs are cheap enough. So a drawn task with small inputs is
// audited itself. A tile is never sent to the backup for an audit: its debt waits for the next flush, after which
// the backup holds the inputs of the first logged tasks, and their audits produce the inputs of the following ones.
// Only a speed sample, for which no other task can stand in, is sent with all its inputs.
#pragma once

#include "execution/attempt_link.h"
#include "execution/lineage/lineage_log.h"
#include "repetition/audit/audit_sender.h"

namespace neap {

class AuditSampler {
 public:
  AuditSampler(AuditSender& sender, AttemptLink& link, const LineageLog& lineage)
      : sender_(sender), link_(link), lineage_(lineage) {}

  /// To be called for every task that succeeds. Returns whether to call offer_task() for it.
  bool count_task(uint32_t microthread, Duration run_time);
  /// Requests an audit if the inputs are cheap enough. `result` has been offered to the lineage, and has not committed.
  void offer_task(const TaskInputs& inputs, TaskResult& result);
  /// Counts an audit that the task has had for another reason.
  void reduce_debt(uint32_t microthread, Duration run_time);

 private:
  /// Returns false for an output of a logged task that the backup has not repeated.
  bool can_reference(const Buffer& input) const;
  struct Debt {
    Duration run_time{};
    Duration time_since_offer{};
  };

  void schedule_speed_sample(Duration run_time);
  /// Replaces the attachments that the backup holds by references. Returns false if one is derived and not there.
  bool insert_references(Message& inputs) const;
  void record_audit(const repetition::Start& start, size_t output_count);

  AuditSender& sender_;
  AttemptLink& link_;
  const LineageLog& lineage_;
  uint64_t task_count_ = 0;
  Duration total_run_time_{};
  Duration next_sample_time_{};          ///< The `total_run_time_` at which to request a speed sample.
  bool is_speed_sample_ = false;         ///< Of the last counted task.
  std::map<uint32_t, Debt> debts_;       ///< By microthread.
  std::set<BodyId> audited_output_ids_;  ///< The auditor has computed these, and not yet used them.
};

}  // namespace neap
