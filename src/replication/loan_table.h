// The lending side of borrower.h: the bodies that this site has sent to other shards, and retains for them.
#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "replication/shard_context.h"

namespace neap::replication {

/// It belongs to the site and not to a shard, so a loan outlasts every change of the sending shard's replicas.
class LoanTable {
 public:
  /// Loads the loans that an earlier process has written in close().
  explicit LoanTable(SiteContext& site);

  /// Sends a LoanNotice if `packet` is large, and the view does not list this process as a lender of `borrower`.
  void announce_packet(ShardId borrower, const Message& packet) const;
  /// Retains the large attachments of `packets`, if this process is listed, has announced one of them or may be the
  /// active backup of `borrower`.
  std::optional<LoanOffer> lend_bodies(ShardId borrower, std::span<const Message> packets);
  /// Answers a LoanRequest from `requester`. `body` has `version`.
  void lend_requested_body(const ProcessId& requester, ShardId borrower, const Uid& version, const Buffer& body);
  void handle_report(const LoanReport& report);
  /// Returns null if the loan is not here.
  const Buffer* find_body(ShardId borrower, const LoanId& loan) const;
  uint64_t get_byte_count() const { return byte_count_; }
  /// Writes the loans to disk, and releases none afterwards.
  void close();

 private:
  struct Account {
    absl::btree_map<LoanId, Buffer> bodies;
    uint64_t bytes_since_query = 0;
    bool is_on_disk = false;
  };

  /// Returns null if this site lends nothing to `borrower`.
  const ShardConfig* find_borrower(ShardId borrower) const;
  bool is_announced(const Message& packet) const;
  void add_loan(Account& account, const LoanId& loan, Buffer body);
  void send_queries();
  void send_query(ShardId borrower, Account& account);
  /// Releases the loans of `borrower` for which `is_released` holds.
  void release_loans(ShardId borrower, const std::function<bool(const LoanId&)>& is_released);

  SiteContext& site_;
  std::map<ShardId, Account> accounts_;
  uint64_t next_index_ = 0;
  uint64_t byte_count_ = 0;
  Timer query_timer_{site_.platform.loop};
};

}  // namespace neap::replication
