#include "replication/borrower.h"

#include <ranges>

#include "base/codec.h"
#include "parameters/replication.h"

namespace neap::replication {
namespace {

/// A sender is idle after this fraction of SiteLimits::min_loan_time without a large body.
constexpr int kIdleTimeDivisor = 2;

/// Returns the body of a value that is an encoded Buffer, or null.
const Buffer* find_sole_body(const Message& value) {
  if (value.attachments.size() != 1 || value.header.size() != sizeof(uint32_t)) {
    return nullptr;
  }
  const Buffer& body = value.attachments.front();
  const auto size = static_cast<uint32_t>(body.size());
  return std::ranges::equal(value.header.as_span(), std::as_bytes(std::span(&size, 1))) ? &body : nullptr;
}

bool may_send_bodies(const View& view, const SiteInfo& site) {
  const auto is_run_by_site = [&site](const ShardConfig& config) {
    return config.kind == ShardKind::kRecomputable && config.primary == site.process;
  };
  return site.state == SiteState::kActive ||
         (site.state == SiteState::kLeaving && std::ranges::any_of(std::views::values(view.shards), is_run_by_site));
}

}  // namespace

Borrower::Borrower(ShardContext& context, ReplicaStore& store, StagingTable& stagings, Shard& shard)
    : context_(context), store_(store), stagings_(stagings), shard_(shard) {
  // This site cannot be both holders. A follower with placeholders takes a snapshot, which then has these values.
  store.forget_loans(
      [site = context.get_local_process().site](const LoanId& loan) { return loan.lender.site == site; });
}

bool Borrower::is_suitable(const ProcessId& lender) const {
  const View& view = context_.get_view();
  const SiteInfo* local = view.find_site(context_.get_local_process().site);
  const SiteInfo* backup = view.find_site(context_.get_config().backup.site);
  const SiteInfo* remote = view.find_site(lender.site);
  return local != nullptr && backup != nullptr && remote != nullptr && remote != local && remote->process == lender &&
         may_send_bodies(view, *remote) && (remote->zone != local->zone || backup->zone == local->zone) &&
         (remote->get_host() != local->get_host() || backup->get_host() == local->get_host()) &&
         !platform_.trade_offs.replicates_received_bodies;
}

void Borrower::set_keeps_loans(bool keeps_loans) {
  if (std::exchange(keeps_loans_, keeps_loans) && !keeps_loans) {
    schedule_update();
  }
}

void Borrower::schedule_update() {
  update_timer_.start({}, [this] { update_lenders(); });
}

bool Borrower::may_keep_loans(const ProcessId& lender) const {
  const SiteInfo* remote = context_.get_view().find_site(lender.site);
  return keeps_loans_ && remote != nullptr && remote->state == SiteState::kActive && is_suitable(lender);
}

bool Borrower::is_offer_valid(const ProcessId& lender, const LoanOffer& offer) const {
  const auto queried = queried_indexes_.find(lender);
  return offer.epoch == context_.get_config().epoch &&
         (queried == queried_indexes_.end() || offer.first_index >= queried->second);
}

bool Borrower::accepts_offers(const ProcessId& lender) const {
  const auto sender = senders_.find(lender);
  return context_.get_config().lenders.processes.contains(lender) && is_suitable(lender) &&
         (sender == senders_.end() || sender->second.status == Status::kOpen);
}

bool Borrower::is_idle(const Sender& sender) const {
  return platform_.loop.get_time() - sender.receive_time >= platform_.limits->min_loan_time / kIdleTimeDivisor;
}

void Borrower::handle_segment(const ProcessId& sender, const ChannelSegment& segment) {
  const ShardConfig& config = context_.get_config();
  if (config.kind != ShardKind::kRecomputable) {
    return;
  }
  const std::optional<LoanOffer>& offer = segment.loan_offer;
  const bool is_valid = offer && is_offer_valid(sender, *offer);
  const bool is_accepted = is_valid && accepts_offers(sender);
  const size_t min_body_bytes = offer ? offer->min_body_bytes : platform_.limits->min_body_bytes;
  uint64_t next_index = offer ? offer->first_index : 0;
  uint64_t byte_count = 0;
  for (const Message& packet : segment.segment.entries) {
    for (const Buffer& body : packet.attachments) {
      if (body.size() < min_body_bytes) {
        continue;
      }
      const LoanId loan{sender, next_index++};
      if (is_valid && !keeps_loans_ && sender == config.backup) {
        offers_[make_address(body)] = {loan, body, /*is_returnable=*/true};
      } else if (keeps_loans_ || body.size() >= platform_.limits->min_staged_packet_bytes) {
        byte_count += body.size();
        if (is_accepted) {
          offers_[make_address(body)] = {loan, body};
        }
      }
    }
  }
  if (byte_count > 0) {
    count_bytes(sender, byte_count);
  }
}

void Borrower::request_loan(ShardId holder, const Uid& version, const Buffer& body) {
  const auto& shards = context_.get_view().shards;
  const auto config = shards.find(holder);
  if (context_.get_config().kind != ShardKind::kRecomputable || config == shards.end() || is_offered(body) ||
      !may_keep_loans(config->second.primary)) {
    return;
  }
  const ProcessId lender = config->second.primary;
  count_bytes(lender, body.size());
  context_.send_payload(lender.site, context_.get_id(), Priority::kControl, LoanRequest{version});
}

void Borrower::handle_requested_loan(const ProcessId& sender, const LoanOffer& offer, const Buffer& body) {
  if (keeps_loans_ && is_offer_valid(sender, offer) && accepts_offers(sender)) {
    offers_[make_address(body)] = {.loan = {sender, offer.first_index}, .body = body, .is_requested = true};
    platform_.reach_fault_point("replication.requested_loan_accepted");
  }
}

void Borrower::discard_offers() {
  absl::erase_if(offers_, [](const auto& entry) { return !entry.second.is_requested; });
}

void Borrower::count_bytes(const ProcessId& sender, uint64_t byte_count) {
  Sender& entry = senders_[sender];
  entry.received_bytes += byte_count;
  entry.receive_time = platform_.loop.get_time();
  if (!context_.get_config().lenders.processes.contains(sender)) {
    update_lenders();
  }
}

void Borrower::handle_query(const ProcessId& sender, const LoanQuery& query) {
  if (const uint64_t epoch = context_.get_config().epoch; std::exchange(query_epoch_, epoch) != epoch) {
    queried_indexes_.clear();
  }
  uint64_t& queried_index = queried_indexes_[sender];
  // An offer that is older than the previous query waits behind a paused channel, or was never used.
  absl::erase_if(offers_, [&](const auto& entry) {
    return entry.second.loan.lender == sender && entry.second.loan.index < queried_index;
  });
  queried_index = std::max(queried_index, query.end_index);

  LoanReport report{context_.get_id(), sender, query.end_index};
  const auto report_loan = [&](const LoanId& loan) {
    if (loan.lender.site == sender.site) {
      report.needed_indexes.push_back(loan.index);
    }
  };
  std::ranges::for_each(std::views::values(offers_), report_loan, &Offer::loan);
  for (const auto& [key, loan] : store_.get_loans()) {
    report_loan(loan);
  }
  std::ranges::sort(report.needed_indexes);
  shard_.call_when_saved([this, report = std::move(report)] {
    context_.send_payload(report.lender.site, context_.get_id(), Priority::kControl, report);
  });
}

std::vector<Change> Borrower::insert_placeholders(std::span<Change> changes) {
  std::vector<Change> borrowed_changes;
  for (Change& change : offers_.empty() ? std::span<Change>() : changes) {
    const Buffer* body = find_sole_body(change.mutation.value);
    if (const auto offer = body != nullptr ? offers_.find(make_address(*body)) : offers_.end();
        offer != offers_.end() && !offer->second.is_returnable) {
      platform_.trace.add_count("borrowed_bytes", body->size());
      borrowed_changes.push_back(change);
      change = make_placeholder(change.mutation.key, change.version, offer->second.loan);
      platform_.reach_fault_point("replication.value_borrowed");
    }
  }
  if (!keeps_loans_ && !borrowed_changes.empty()) {
    schedule_update();
  }
  return borrowed_changes;
}

LoansByAddress Borrower::list_returnable_loans() const {
  LoansByAddress loans;
  for (const auto& [address, offer] : offers_) {
    if (offer.is_returnable) {
      loans[address] = offer.loan;
    }
  }
  return loans;
}

void Borrower::update_lenders() {
  const std::set<ProcessId>& lenders = context_.get_config().lenders.processes;
  for (const ProcessId& lender : lenders) {
    const Sender& sender =
        senders_.try_emplace(lender, Sender{.receive_time = platform_.loop.get_time()}).first->second;
    if (sender.status == Status::kOpen && !store_.get_loan_counts().contains(lender) &&
        (is_idle(sender) || !is_suitable(lender))) {
      retire_lender(lender);
    }
  }
  std::erase_if(senders_, [&](const auto& entry) {
    return !lenders.contains(entry.first) && (entry.second.status == Status::kRetired || is_idle(entry.second));
  });
  absl::erase_if(offers_, [this](const auto& entry) {
    return !entry.second.is_returnable && !accepts_offers(entry.second.loan.lender);
  });
  propose_lenders();
  stage_due_values();
  if (!senders_.empty() && !age_timer_.is_pending()) {
    recent_generation_ = store_.get_generation();
    age_timer_.start(platform_.limits->min_loan_time, [this] { advance_loan_age(); });
  }
}

void Borrower::advance_loan_age() {
  expired_generation_ = recent_generation_;
  update_lenders();
}

void Borrower::retire_lender(const ProcessId& lender) {
  senders_.at(lender).status = Status::kRetiring;
  shard_.call_when_saved([this, lender] {
    senders_.at(lender).status = Status::kRetired;
    update_lenders();
  });
}

void Borrower::propose_lenders() {
  const ShardConfig& config = context_.get_config();
  const std::pair base(config.epoch, config.lenders.version);
  if (proposal_base_ == base) {
    return;
  }
  ShardLenders lenders{config.lenders.version, config.lenders.processes};
  std::erase_if(lenders.processes,
                [this](const ProcessId& lender) { return senders_.at(lender).status == Status::kRetired; });
  for (const auto& [process, sender] : senders_) {
    if (sender.status == Status::kOpen && lenders.processes.size() < parameters::max_lender_count &&
        sender.received_bytes >= parameters::min_lender_body_count * platform_.limits->min_lineage_bytes *
                                     static_cast<uint64_t>(platform_.time_dilation) &&
        is_suitable(process)) {
      lenders.processes.insert(process);
    }
  }
  if (lenders != config.lenders) {
    proposal_base_ = base;
    context_.propose_lenders(std::move(lenders));
  }
}

void Borrower::stage_due_values() {
  const auto may_keep_all_loans = [this] {
    return std::ranges::all_of(std::views::keys(store_.get_loan_counts()),
                               std::bind_front(&Borrower::may_keep_loans, this));
  };
  if (staging_ || (!expired_generation_ && may_keep_all_loans())) {
    return;
  }
  std::vector<Buffer> bodies;
  size_t byte_count = 0;
  BodyPriority priority = BodyPriority::kOrdinary;
  for (auto entry = store_.get_loans().begin();
       entry != store_.get_loans().end() && byte_count < parameters::loan_staging_bytes; ++entry) {
    const Record& record = store_.get_records().at(entry->first);
    const bool is_urgent = !may_keep_loans(entry->second.lender);
    if (is_urgent || record.generation <= expired_generation_) {
      priority = is_urgent ? BodyPriority::kUrgent : priority;
      byte_count += bodies.emplace_back(record.value.attachments.front()).size();
      staged_records_.emplace_back(entry->first, record.version);
    }
  }
  if (bodies.empty()) {
    expired_generation_.reset();
    return;
  }
  platform_.trace.add_count("replicated_loan_bytes", byte_count);
  staging_ = stagings_.add_staging(std::move(bodies), priority, [this] {
    is_staged_ = true;
    shard_.call_when_saved([this] { update_lenders(); });
  });
  platform_.reach_fault_point("replication.loan_replication_started");
}

void Borrower::collect_changes(std::vector<Mutation>& mutations) {
  if (!std::exchange(is_staged_, false)) {
    return;
  }
  for (const auto& [key, version] : std::exchange(staged_records_, {})) {
    const auto record = store_.get_records().find(key);
    if (record != store_.get_records().end() && record->second.version == version) {
      mutations.push_back({Mutation::Kind::kPut, key, record->second.value});
      offers_.erase(make_address(record->second.value.attachments.front()));
    }
  }
  staging_.reset();
}

}  // namespace neap::replication
