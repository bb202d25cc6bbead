// The messages of Service::kStatus (see report_collector.h) and Service::kRecovery (see recovery_service.h).
#pragma once

#include "membership/raft_log.h"
#include "site/recovery_service.h"
#include "site/report_collector.h"

namespace neap::status_protocol {

struct Query {
  uint64_t collection_id = 0;
  int64_t timeout_ns = 0;
  std::vector<SiteId> descendants;
};

struct Response {
  uint64_t collection_id = 0;
  SiteReports reports;
};

using StatusMessage = std::variant<Query, Response>;

}  // namespace neap::status_protocol

namespace neap::recovery_protocol {

struct Query {
  uint64_t survey_id = 0;
  LogPosition known_position;
};

struct Response {
  uint64_t survey_id = 0;
  CopyEpochs copies;
  std::optional<View> newer_view;
  std::vector<ViewReceipt> view_receipts;
  std::set<ShardId> old_copies;  ///< Shards whose configured process on this site is newer than its disk.
  std::vector<SiteId> committed_voters;
  uint64_t committed_view_number = 0;
  bool is_unproven_copy = false;  ///< See MembershipService.
};

struct Execution {
  RecoveryOrder order;
  std::optional<View> view_without_quorum;
};

using RecoveryMessage = std::variant<Query, Response, Execution>;

}  // namespace neap::recovery_protocol
