// Loans: how the primary of a recomputable shard saves a large body from another site without sending it to its backup.
//
// The sending site, the *lender*, retains the body (loan_table.h), so that it and the primary are the two holders. The
// followers get a *placeholder* in place of the record's value. Most such records are soon erased, and so are never
// sent. A follower that becomes the primary first fetches the values of its placeholders (loan_fetcher.h).
//
//   1. The primary has the view list a site from which it receives large bodies as one of the shard's lenders. A
//      LoanNotice lets it do so while the first large packet is still on its way.
//   2. The lender retains the bodies of each ChannelSegment, and names them in a LoanOffer.
//   3. If the next batch puts one of them as a value, the followers get the LoanId instead.
//   4. LoanQuery -> LoanReport: the primary lists the loans that it still needs, once a later batch is saved. The
//      lender releases the others.
//   5. If the lender stops being active, or a loan gets old, the primary *replicates* the value: it puts it again.
//      A leaving site still lends while it runs a shard, so that its items are used before they reach the backup.
//   6. A lender with no loans is removed from the view, again after a saved batch.
//
// A read copy arrives outside the channels, and is saved only if a logged task reads it. For such a body, a LoanRequest
// takes the place of the LoanNotice, and a RequestedLoan that of step 2. That offer lasts until the second query.
//
// An active backup needs each body at once, so its shard borrows only those that would delay a batch, and takes step 5
// right away. A body that the backup's own site has sent is *returned*: the batch names the loan, and the backup takes
// the value from its LoanTable. It is an ordinary record from then on, so that site need not be listed.
//
// Invariants: the lender of each placeholder in a saved batch is listed, so the view shows its crash as
// under-replication and delays its leave. No primary accepts a released loan, since an offer is void in a later epoch
// and after a query that covers it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "replication/replica_store.h"
#include "replication/staging.h"

namespace neap::replication {

class Borrower {
 public:
  /// It does not call `shard` during construction.
  Borrower(ShardContext& context, ReplicaStore& store, StagingTable& stagings, Shard& shard);

  /// To be called before the packets of `segment` are delivered.
  void handle_segment(const ProcessId& sender, const ChannelSegment& segment);
  /// See Shard::request_loan().
  void request_loan(ShardId holder, const Uid& version, const Buffer& body);
  /// `body` is this site's copy of the one that a RequestedLoan names.
  void handle_requested_loan(const ProcessId& sender, const LoanOffer& offer, const Buffer& body);
  /// Notes that large bodies of `byte_count` bytes have arrived from `sender`, or are about to.
  void count_bytes(const ProcessId& sender, uint64_t byte_count);
  void handle_query(const ProcessId& sender, const LoanQuery& query);
  /// Takes steps 1, 5 and 6 if they are due. Call it after each view.
  void update_lenders();

  /// If `keeps_loans` is false, the shard borrows only bodies that would delay a batch, and replicates them at once.
  void set_keeps_loans(bool keeps_loans);

  /// Returns whether the next batch would hold a placeholder for `body`.
  bool is_offered(const Buffer& body) const { return offers_.contains(make_address(body)); }
  /// Appends the values that are replicated now. They must precede the batch's other mutations.
  void collect_changes(std::vector<Mutation>& mutations);
  /// Turns each change whose value is an offered body into a placeholder, and returns those changes as they were.
  std::vector<Change> insert_placeholders(std::span<Change> changes);
  /// Returns the offers that the next batch may return to the backup.
  LoansByAddress list_returnable_loans() const;
  /// To be called when all received packets have been delivered and their effects collected.
  void discard_offers();

 private:
  using Address = std::pair<const std::byte*, size_t>;

  /// kRetiring and kRetired accept no offer. The batch of step 6 lies between them.
  enum class Status : uint8_t { kOpen, kRetiring, kRetired };

  struct Sender {
    Status status = Status::kOpen;
    uint64_t received_bytes = 0;
    TimePoint receive_time;
  };

  struct Offer {
    LoanId loan;
    Buffer body;  ///< Keeps the address from being reused.
    bool is_returnable = false;
    bool is_requested = false;
  };

  static Address make_address(const Buffer& body) { return {body.data(), body.size()}; }
  /// Returns whether `lender` may still send bodies, and is at least as independent of this site as the backup is.
  bool is_suitable(const ProcessId& lender) const;
  /// Returns whether `lender` is suitable and active.
  bool may_keep_loans(const ProcessId& lender) const;
  bool is_offer_valid(const ProcessId& lender, const LoanOffer& offer) const;
  bool accepts_offers(const ProcessId& lender) const;
  bool is_idle(const Sender& sender) const;
  void retire_lender(const ProcessId& lender);
  void propose_lenders();
  void schedule_update();
  void stage_due_values();
  void advance_loan_age();

  ShardContext& context_;
  Platform& platform_ = context_.get_platform();
  ReplicaStore& store_;
  StagingTable& stagings_;
  Shard& shard_;
  /// The listed lenders, and other sites that have sent large bodies of late.
  std::map<ProcessId, Sender> senders_;
  /// For each process that has sent a query in `query_epoch_`, the index below which its offers are void.
  std::map<ProcessId, uint64_t> queried_indexes_;
  uint64_t query_epoch_ = 0;
  absl::flat_hash_map<Address, Offer> offers_;
  /// The epoch and the ShardLenders::version on which the last proposal was based.
  std::optional<std::pair<uint64_t, uint64_t>> proposal_base_;
  /// The keys and versions of the values in `staging_`.
  std::vector<std::pair<std::string, uint64_t>> staged_records_;
  std::unique_ptr<StagedChanges> staging_;
  bool is_staged_ = false;
  /// The store's generation when `age_timer_` was last started, and the time before that. Older loans are due.
  uint64_t recent_generation_ = 0;
  std::optional<uint64_t> expired_generation_;
  Timer age_timer_{platform_.loop};
  bool keeps_loans_ = true;
  Timer update_timer_{platform_.loop};
};

}  // namespace neap::replication
