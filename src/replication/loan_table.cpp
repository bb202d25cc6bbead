#include "replication/loan_table.h"

#include "base/codec.h"
#include "base/injected_defect.h"
#include "parameters/replication.h"
#include "parameters/verification.h"
#include "replication/record_key.h"

namespace neap::replication {
namespace {

/// Followed by the borrower, and by the incarnation and the index of a LoanId. The value is a StoredLoan.
constexpr std::string_view kDiskPrefix = "loan/";

}  // namespace

LoanTable::LoanTable(SiteContext& site) : site_(site) {
  site.platform.storage.scan_prefix(kDiskPrefix, [this](std::string_view key, const Message& value) {
    auto [loan, body] = decode<StoredLoan>(value);
    Account& account = accounts_[parse_key_number<ShardId>(key.substr(kDiskPrefix.size()))];
    account.is_on_disk = true;
    add_loan(account, loan, std::move(body));
  });
}

const ShardConfig* LoanTable::find_borrower(ShardId borrower) const {
  const auto& shards = site_.membership.get_view().shards;
  const auto shard = shards.find(borrower);
  // A site that is short of memory may be sending an item in order to free it.
  return shard == shards.end() || shard->second.kind != ShardKind::kRecomputable ||
                 site_.platform.is_under_memory_pressure()
             ? nullptr
             : &shard->second;
}

bool LoanTable::is_announced(const Message& packet) const {
  return packet.get_byte_count() >= site_.platform.limits->min_staged_packet_bytes &&
         !site_.platform.trade_offs.replicates_received_bodies;
}

void LoanTable::announce_packet(ShardId borrower, const Message& packet) const {
  const ShardConfig* config = is_announced(packet) ? find_borrower(borrower) : nullptr;
  if (config != nullptr && !config->lenders.processes.contains(site_.membership.get_local_process())) {
    site_.send_payload(config->primary.site, borrower, Priority::kControl, LoanNotice{packet.get_byte_count()});
    site_.platform.reach_fault_point("replication.loan_announced");
  }
}

std::optional<LoanOffer> LoanTable::lend_bodies(ShardId borrower, std::span<const Message> packets) {
  const ProcessId lender = site_.membership.get_local_process();
  const ShardConfig* config = find_borrower(borrower);
  const bool is_active_backup = config != nullptr && config->backup == lender && parameters::use_active_backups != 0;
  if (config == nullptr || (!is_active_backup && !config->lenders.processes.contains(lender) &&
                            std::ranges::none_of(packets, std::bind_front(&LoanTable::is_announced, this)))) {
    return std::nullopt;
  }
  const LoanOffer offer{config->epoch, next_index_, site_.platform.limits->min_body_bytes};
  for (const Message& packet : packets) {
    for (const Buffer& body : packet.attachments) {
      if (body.size() >= offer.min_body_bytes) {
        add_loan(accounts_[borrower], {lender, next_index_++}, body);
      }
    }
  }
  return next_index_ > offer.first_index ? std::optional(offer) : std::nullopt;
}

void LoanTable::lend_requested_body(const ProcessId& requester, ShardId borrower, const Uid& version,
                                    const Buffer& body) {
  const ShardConfig* config = find_borrower(borrower);
  if (config != nullptr && config->primary == requester) {
    site_.send_payload(requester.site, borrower, Priority::kBulk, RequestedLoan{version, {config->epoch, next_index_}});
    add_loan(accounts_[borrower], {site_.membership.get_local_process(), next_index_++}, body);
  }
}

void LoanTable::add_loan(Account& account, const LoanId& loan, Buffer body) {
  byte_count_ += body.size();
  account.bytes_since_query += body.size();
  account.bodies.emplace_hint(account.bodies.end(), loan, std::move(body));
  const bool is_query_due = account.bytes_since_query >= parameters::max_bytes_per_loan_query;
  if (is_query_due || !query_timer_.is_pending()) {
    query_timer_.start(is_query_due ? Duration() : parameters::loan_query_interval, [this] { send_queries(); });
  }
}

void LoanTable::send_queries() {
  for (auto next = accounts_.begin(); next != accounts_.end();) {
    auto& [borrower, account] = *next++;
    if (site_.membership.get_view().is_shard_lost(borrower)) {
      release_loans(borrower, [](const LoanId& /*loan*/) { return true; });
    } else {
      send_query(borrower, account);
    }
  }
  if (!accounts_.empty()) {
    query_timer_.start(parameters::loan_query_interval, [this] { send_queries(); });
  }
}

void LoanTable::send_query(ShardId borrower, Account& account) {
  account.bytes_since_query = 0;
  const auto& shards = site_.membership.get_view().shards;
  if (const auto shard = shards.find(borrower); shard != shards.end()) {
    // It has the priority of the offers, because it voids those that it overtakes.
    site_.send_payload(shard->second.primary.site, borrower, Priority::kBulk, LoanQuery{next_index_});
    site_.platform.reach_fault_point("replication.loans_queried");
  }
}

void LoanTable::handle_report(const LoanReport& report) {
  if (report.lender == site_.membership.get_local_process() && accounts_.contains(report.borrower)) {
    release_loans(report.borrower, [&report](const LoanId& loan) {
      return (loan.lender != report.lender || loan.index < report.end_index) &&
             (NEAP_HAS_DEFECT("released_loan") || !std::ranges::binary_search(report.needed_indexes, loan.index));
    });
    site_.platform.reach_fault_point("replication.loans_released");
  }
}

void LoanTable::release_loans(ShardId borrower, const std::function<bool(const LoanId&)>& is_released) {
  Account& account = accounts_.at(borrower);
  absl::erase_if(account.bodies, [&](const auto& entry) {
    const bool is_erased = is_released(entry.first);
    byte_count_ -= is_erased ? entry.second.size() : 0;
    return is_erased;
  });
  if (account.bodies.empty()) {
    if (account.is_on_disk) {
      site_.platform.storage.write_batch({{Mutation::Kind::kErasePrefix, make_key(kDiskPrefix, borrower)}}, [] {});
    }
    accounts_.erase(borrower);
  }
}

const Buffer* LoanTable::find_body(ShardId borrower, const LoanId& loan) const {
  const auto account = accounts_.find(borrower);
  if (account == accounts_.end()) {
    return nullptr;
  }
  const auto entry = account->second.bodies.find(loan);
  return entry != account->second.bodies.end() ? &entry->second : nullptr;
}

void LoanTable::close() {
  query_timer_.cancel();
  for (const auto& [borrower, account] : accounts_) {
    std::vector<Mutation> mutations{{Mutation::Kind::kErasePrefix, make_key(kDiskPrefix, borrower)}};
    for (const auto& [loan, body] : account.bodies) {
      if (body.is_intact()) {
        mutations.push_back({Mutation::Kind::kPut, make_key(kDiskPrefix, borrower, loan.lender.incarnation, loan.index),
                             encode(StoredLoan{loan, body})});
      }
    }
    site_.platform.storage.write_batch(std::move(mutations), [] {});
  }
}

}  // namespace neap::replication
