// Audits: another site repeats a sample of each site's tasks, and compares the results. Over Service::kAudit.
//
//   AuditRequest                 From the *origin*, which ran the task, to the *auditor*, usually the shard's backup.
//                                The task commits without waiting.
//   AuditReply                   Answers the request of a required audit (required_audits.h). A sample gets no answer.
//   AuditAcceptance              The auditor has begun the required audit of a long task, and is not slow.
//   AuditOffer                   Asks for an AuditAcceptance from an idle site before large inputs are sent.
//   AuditQuery                   To the origin of a retry. If it has a like audit, it answers as an auditor would.
//   AuditCancellation            To the other auditors of a required audit, once one has accepted or ended it.
//   RepeatRequest -> RepeatReply After a mismatch, from the auditor to itself, the origin and a third site.
//   SlownessReport               To the origin, if a task took it much longer than the auditor.
//
// The auditor gives its verdict to the program's coordinator and to the view (audit/arbiter.h). Its state is soft: a
// lost AuditRequest costs one sample, or is repeated.
#pragma once

#include <variant>

#include "program/shard_messages.h"
#include "repetition/task_inputs.h"

namespace neap {

struct AuditRequest {
  /// Some attachments of its inputs are references (see lineage_records.h): to bodies in the auditor's replica of
  /// `shard`, or to outputs of earlier audits, each of which serves once.
  RepeatableTask task;
  AttemptId attempt;
  std::string microthread_name;
  uint32_t offer_index = 0;  ///< Among the sites that get a long audit. An auditor runs those with lower ones first.
  ShardId shard = kNoShard;
  std::string body_key_prefix;
  uint64_t first_output_id = 0;  ///< Of a logged task, and otherwise 0.
  uint64_t input_digest = 0;
  uint64_t result_digest = 0;
  SiteId origin = kNoSite;       ///< After a retry or a failover, it is not the sender.
  uint64_t required_id = 0;      ///< 0 for a sample.
  bool is_urgent = false;        ///< Otherwise a required audit uses only an idle worker.
  bool is_speed_sample = false;  ///< It gets a SlownessReport even if the origin was not slow.
};

struct AuditOffer {
  uint64_t required_id = 0;
};

struct AuditQuery {
  uint64_t required_id = 0;
  AttemptId attempt;
  uint32_t microthread = 0;
  uint32_t effect_bits = 0;
};

struct AuditAcceptance {
  uint64_t required_id = 0;
  bool is_withdrawn = false;  ///< A frame has taken the worker, so the audit is back in the auditor's queue.
};

struct AuditCancellation {
  uint64_t required_id = 0;
};

struct AuditReply {
  uint64_t required_id = 0;
  /// The results were equal, or the coordinator has saved their dispute. Otherwise the auditor's run failed.
  bool is_compared = false;
};

struct RepeatRequest {
  uint64_t dispute_id = 0;
  RepeatableTask task;
};

struct RepeatReply {
  uint64_t dispute_id = 0;
  std::vector<uint64_t> result_digests;  ///< Of the runs that did not fail.
};

struct SlownessReport {
  uint64_t origin_time_ns = 0;
  uint64_t auditor_time_ns = 0;
  /// Of the origin's consecutive audited tasks that were much slower, including this one. 0 if it was only somewhat so.
  uint32_t slow_count = 0;
  /// The task writes no item, so any site could have taken it, and the auditor had an idle worker while it ran.
  bool was_auditor_available = false;
  bool is_speed_sample = false;
};

using AuditMessage = std::variant<AuditRequest, RepeatRequest, RepeatReply, SlownessReport, AuditReply,
                                  AuditCancellation, AuditOffer, AuditQuery, AuditAcceptance>;

/// Returns whether it is worth messages to find the auditor that will end `task` first.
inline bool is_long(const RepeatableTask& task) { return Duration(task.run_time_ns) > std::chrono::milliseconds(200); }

}  // namespace neap
