#include "membership/membership_service.h"

#include <fmt/format.h>

#include <deque>

#include "base/codec.h"
#include "base/overloaded.h"
#include "membership/conflict_guard.h"
#include "membership/latency_monitor.h"
#include "membership/site_departure.h"
#include "membership/site_profile.h"
#include "membership/sole_voter_guard.h"
#include "membership/view_coordinator.h"
#include "membership/view_disseminator.h"
#include "membership/view_editing.h"

namespace neap {
namespace {

/// Lets the seeds answer first. They may know a leader, or a newer view than a disk on which this is the only voter.
constexpr Duration kFirstElectionDelay = std::chrono::milliseconds(200);

ViewChange list_all_entries(const View& view) {
  ViewChange change;
  for (const auto& [site, info] : view.sites) {
    change.sites.push_back(site);
  }
  for (const auto& [shard, config] : view.shards) {
    change.shards.push_back(shard);
  }
  return change;
}

std::string describe_voters(const ViewReplica& replica) {
  std::vector<Address> addresses;
  for (const SiteId voter : replica.get_raft().get_state().log.get_voters()) {
    if (const SiteInfo* info = replica.get_view().find_site(voter)) {
      addresses.push_back(info->address);
    }
  }
  return fmt::format("a quorum of the voters, last known at {}", fmt::join(addresses, ", "));
}

}  // namespace

/// Owns the parts of the layer, and routes messages and views between them.
class MembershipService::Components final : public Membership {
 public:
  Components(Platform& platform, MembershipOptions options)
      : platform_(platform),
        replica_(platform, options.seed_addresses.empty() ? Duration::zero() : kFirstElectionDelay,
                 {.send_message = std::bind_front(&Components::send_raft_message, this),
                  .on_view = std::bind_front(&Components::handle_view, this),
                  .on_raft_step = std::bind_front(&Components::update_coordinator, this),
                  .on_id_synced = [this] { sender_.schedule_send(); }}),
        view_(replica_.get_view()),
        transport_(platform, replica_.get_process(), view_, std::bind_front(&Components::handle_envelope, this)),
        messenger_(platform, replica_.get_process(), view_, transport_,
                   std::bind_front(&Components::handle_refusal, this)),
        disseminator_(platform.loop, replica_, transport_, messenger_),
        detector_(platform.loop, replica_.get_process().site, view_, messenger_,
                  {.on_new_report = [this] { sender_.schedule_send(); },
                   .on_verified_failure = std::bind_front(&Components::handle_verified_failure, this),
                   .on_refuted_failure = std::bind_front(&Components::handle_refuted_failure, this),
                   .on_confirmed_failure = [this](const SiteFailure& failure) { on_confirmed_failure_(failure); }}),
        guard_(platform, options.seed_addresses, replica_, transport_),
        forwarder_(platform, replica_.get_process().site, view_, messenger_),
        dialer_(platform, std::move(options.seed_addresses), view_, transport_),
        sender_(platform.loop,
                {.process = replica_.get_process(),
                 .address = platform.network.get_local_address(),
                 .zone = std::move(options.zone),
                 .is_always_on = options.is_always_on,
                 .worker_count = options.worker_count,
                 .profile = {.leave_unix_ms = options.leave_unix_ms,
                             .memory_cap_bytes = platform.get_memory_usage().cap_bytes}},
                replica_, messenger_, detector_, dialer_, forwarder_),
        departure_(platform, replica_, sender_, messenger_, detector_),
        conflict_guard_(platform, replica_, transport_, sender_, [this] { report_exclusion(); }) {
    // Only the messages that this site sends to itself arrive here.
    messenger_.set_message_handler(Service::kMembership, [this](const ProcessId& sender, const Message& message) {
      dispatch_message({.process = sender, .view_number = view_.number, .history_id = view_.history_id},
                       decode<MembershipMessage>(message));
    });
  }

  ProcessId get_local_process() const override { return replica_.get_process(); }
  bool is_disk_older_than(const ProcessId& process) const override { return replica_.predates_process(process); }
  const View& get_view() const override { return is_view_published_ ? view_ : empty_view_; }
  void add_view_handler(ViewHandler handler) override { view_handlers_.push_back(std::move(handler)); }
  void propose_change(ViewProposal proposal) override { sender_.propose_change(proposal); }
  void synchronize_view(Callback on_current) override { sender_.synchronize_view(std::move(on_current)); }
  void publish_speed(double speed) override {
    SiteProfile profile = sender_.get_profile();
    profile.speed_class = speed_class_filter_.update_class(profile.speed_class, speed, platform_.loop.get_time());
    sender_.announce_profile(profile);
  }

  const View& get_last_known_view() const { return view_; }
  RoutingMessenger& get_messenger() { return messenger_; }
  SiteDeparture& get_departure() { return departure_; }

  void execute_recovery(const RecoveryOrder& order, const std::optional<View>& view_without_quorum) {
    if (view_without_quorum && view_.number <= order.view_number) {
      platform_.logger.warn("a recovery replaces the voters of view {} with this site", order.view_number);
      replica_.accept_copy();
      replica_.apply_update({.snapshot = force_recovery_order(*view_without_quorum, order)});
      replica_.persist_state([] {});
      guard_.allow_election();
    } else if (!view_without_quorum && coordinator_) {
      coordinator_->handle_recovery_order(order);
    }
  }

  void set_disk_stalled(bool is_stalled) {
    withdrawal_backoff_.set_disk_stalled(is_stalled);
    stalled_leader_guard_.set_disk_stalled(is_stalled);
  }

  void set_leave_time(int64_t unix_ms) {
    SiteProfile profile = sender_.get_profile();
    profile.leave_unix_ms = unix_ms;
    sender_.announce_profile(profile);
  }

  void announce_result_blocks() {
    SiteProfile profile = sender_.get_profile();
    profile.has_result_blocks = true;
    sender_.announce_profile(profile);
  }

  View build_last_logged_view() const { return replica_.build_last_logged_view(); }
  std::vector<ViewReceipt> list_view_receipts() const { return replica_.list_view_receipts(); }
  bool is_unproven_copy() const { return replica_.is_unproven_copy(); }
  bool is_excluded() const { return view_.recovery.excluded_sites.contains(get_local_process().site); }
  const std::string& get_conflict() const { return conflict_guard_.get_conflict(); }

  std::vector<SiteFailure> list_overdue_failures() const { return detector_.list_overdue_failures(); }
  void set_failure_handler(SiteFailureHandler handler) { on_confirmed_failure_ = std::move(handler); }

  void set_exclusion_handler(Callback on_excluded) {
    on_excluded_ = std::move(on_excluded);
    report_exclusion();
  }

  std::string describe_wait() const {
    if (view_.number == 0) {
      return fmt::format("waiting for a member of the cluster: {}", dialer_.describe_seeds());
    }
    if (departure_.is_departing()) {
      if (departure_.lacks_quorum()) {
        return fmt::format("the leave waits for {}", describe_voters(replica_));
      }
      if (departure_.awaits_checkpoint_handover()) {
        return "the leave waits for other sites to copy its checkpoint files";
      }
      return fmt::format("the leave waits for {} shard replicas to move{}", departure_.count_replicas(),
                         departure_.lacks_successors() ? ", which needs two other active sites" : "");
    }
    if (view_.has_process(get_local_process())) {
      return {};
    }
    if (!transport_.get_forked_address().empty()) {
      return fmt::format(
          "this site and the one at {} have different histories of the cluster, since it was restored from a backup: "
          "on each machine that was not restored, stop the site and empty its data directory",
          transport_.get_forked_address());
    }
    if (is_unproven_copy()) {
      return "the data directory is a copy from when this site was the only voter, so it lacks all later writes: start "
             "the cluster's other sites, or give up those writes with `neap recover`";
    }
    if (const Address& address = conflict_guard_.get_awaited_original(); !address.empty()) {
      return fmt::format(
          "the data directory is an old copy of that of {}, which does not answer: start that machine, or empty this "
          "data directory",
          address);
    }
    if (!guard_.get_awaited_addresses().empty()) {
      return fmt::format(
          "this site was the only voter, and waits for {} to confirm that its data directory is current; start a site "
          "at each address, or remove unused addresses from --join",
          fmt::join(guard_.get_awaited_addresses(), ", "));
    }
    if (view_.sites.size() >= kMaxSiteCount && !view_.sites.contains(get_local_process().site)) {
      return fmt::format("the join is refused: the cluster has the maximum of {} sites", kMaxSiteCount);
    }
    return fmt::format("the join waits for {}", describe_voters(replica_));
  }

 private:
  void report_exclusion() {
    if ((is_excluded() || !get_conflict().empty()) && on_excluded_) {
      std::exchange(on_excluded_, nullptr)();
    }
  }

  void send_raft_message(SiteId receiver, RaftMessage message) {
    if (std::holds_alternative<VoteRequest>(message.body)) {
      messenger_.probe_peer(receiver);  // Followers do not watch each other, so the path is untested.
    }
    messenger_.send_membership_message(receiver, std::move(message));
  }

  void handle_envelope(const Origin& origin, Service service, Message payload) {
    replica_.record_contact();
    departure_.record_contact(origin.process.site);
    if (!get_conflict().empty()) {
      return;
    }
    if (is_excluded() || view_.recovery.excluded_sites.contains(origin.process.site)) {
      // After two recoveries, sites can exclude each other, and must not answer each other's updates for ever.
      if (!is_excluded() && origin.get_view_rank() < rank_view(view_)) {
        disseminator_.send_update(origin);
      }
      return;
    }
    if (origin.is_unverified ||
        (view_.number == 0 && origin.is_unsolicited && !dialer_.accepts_dialer(origin.address))) {
      handle_untrusted_envelope(origin, service, payload);
      return;
    }
    if (service != Service::kMembership) {
      messenger_.observe_origin(origin);
      disseminator_.observe_origin(origin, false);
      messenger_.deliver_message(origin.process, service, std::move(payload));
      return;
    }
    auto message = decode<MembershipMessage>(payload);
    if (is_identity_message(message)) {
      dispatch_message(origin, std::move(message));
      return;
    }
    conflict_guard_.observe_origin(origin);
    if (!std::holds_alternative<Probe>(message) && !std::holds_alternative<ProbeReply>(message)) {
      messenger_.observe_origin(origin);
    }
    const bool awaits_view = std::holds_alternative<ViewUpdate>(message) || std::holds_alternative<ReadReply>(message);
    dispatch_message(origin, std::move(message));
    disseminator_.observe_origin(origin, awaits_view || replica_.get_raft().needs_snapshot());
  }

  /// The sender may be of another history, or of another cluster than the seeds of this new site.
  void handle_untrusted_envelope(const Origin& origin, Service service, const Message& payload) {
    if (service == Service::kMembership) {
      auto message = decode<MembershipMessage>(payload);
      if (origin.is_unverified ? std::holds_alternative<ViewUpdate>(message)
                               : is_identity_message(message) || std::holds_alternative<Hello>(message) ||
                                     std::holds_alternative<SoleVoterQuery>(message)) {
        dispatch_message(origin, std::move(message));
      }
    }
    if (origin.is_unverified) {
      disseminator_.observe_origin(origin, true);
    }
  }

  void handle_hello(const Origin& origin) {
    if (origin.process == get_local_process()) {
      dialer_.record_local_seed();
    } else {
      disseminator_.handle_hello(origin);
    }
  }

  void dispatch_message(const Origin& origin, MembershipMessage message) {
    std::visit(Overloaded{
                   [&](const Probe& probe) {
                     transport_.send_reply(origin, ProbeReply{});
                     if (probe.confirms_contact) {
                       detector_.record_contact(origin.process);
                     }
                   },
                   [&](const ProbeReply&) {
                     detector_.record_contact(origin.process);
                     messenger_.handle_probe_reply(origin);
                     departure_.handle_probe_reply(origin.process);
                   },
                   [&](const LatencyProbe& probe) { transport_.send_reply(origin, LatencyReply{probe}); },
                   [&](const LatencyReply& reply) { latency_monitor_.handle_reply(origin.process.site, reply); },
                   [&](const Hello&) { handle_hello(origin); },
                   [](const ForkNotice&) {},
                   [&](const Referral& referral) { disseminator_.handle_referral(referral); },
                   [&](const SoleVoterQuery& query) { guard_.handle_query(origin, query); },
                   [&](const SoleVoterConfirmation& confirmation) { guard_.handle_confirmation(origin, confirmation); },
                   [&](const IdentityQuery& query) { conflict_guard_.handle_query(origin, query); },
                   [&](const IdentityReply& reply) { conflict_guard_.finish_query(reply.query.address); },
                   [&](const ConflictNotice& notice) { conflict_guard_.handle_notice(origin, notice); },
                   [&](RequestBatch& batch) { handle_request_batch(std::move(batch)); },
                   [&](const ViewRequest&) { disseminator_.send_update(origin); },
                   [&](const ViewUpdate& update) { handle_view_update(origin, update); },
                   [&](ChangeRequest& request) {
                     if (coordinator_) {
                       coordinator_->handle_change_request(origin.view_number, std::move(request));
                     }
                   },
                   [&](const ReadRequest& request) {
                     if (coordinator_) {
                       coordinator_->handle_read_request(origin.process.site, request);
                     }
                   },
                   [&](const ReadReply& reply) { sender_.handle_read_reply(origin.view_number, reply); },
                   [&](RaftMessage& raft_message) { handle_raft_message(origin, std::move(raft_message)); },
               },
               message);
  }

  void handle_request_batch(RequestBatch batch) {
    if (!coordinator_) {
      forwarder_.forward_batch(std::move(batch));
      return;
    }
    for (ForwardedRequest& forwarded : batch.requests) {
      coordinator_->handle_change_request(forwarded.sender_view_number, std::move(forwarded.request));
    }
  }

  void handle_raft_message(const Origin& origin, RaftMessage message) {
    if (view_.number != 0 && origin.history_id == view_.history_id) {
      replica_.handle_raft_message(origin.process, std::move(message));
    } else if (view_.history_id == 0 && origin.history_id != 0) {
      early_raft_message_.emplace(origin, std::move(message));
    }
  }

  void handle_view_update(const Origin& origin, const ViewUpdate& update) {
    disseminator_.handle_update(origin, update);
    if (auto early_message = std::exchange(early_raft_message_, std::nullopt)) {
      handle_raft_message(early_message->first, std::move(early_message->second));
    }
  }

  void handle_refusal(SiteId site) {
    detector_.record_refusal(site);
    departure_.handle_refusal(site);
    replica_.get_raft().handle_site_death(site, platform_.loop.get_time());
    replica_.process_raft_output();
  }

  void handle_verified_failure(const ProcessId& process) {
    if (coordinator_) {
      coordinator_->handle_verified_failure(process);
    }
  }

  void handle_refuted_failure() {
    if (coordinator_) {
      coordinator_->handle_refuted_failure();
    }
  }

  void handle_view(const ViewAdvance& advance) {
    if (is_excluded()) {
      // After a restart, its earlier view could form a quorum with those of other excluded sites.
      replica_.persist_state([this] { report_exclusion(); });
      return;
    }
    disseminator_.push_view(advance);
    conflict_guard_.handle_view();
    if (!get_conflict().empty()) {
      return;
    }
    if (is_view_published_) {
      publish_view(advance.change);
    } else if (replica_.was_admitted()) {
      is_view_published_ = true;
      platform_.logger.info("joined cluster {} in view {}, which has {} sites", format_uid(view_.cluster_id),
                            view_.number, view_.sites.size());
      publish_view(list_all_entries(view_));
    }
    messenger_.handle_view();
    guard_.handle_view();
    sender_.handle_view(advance.change);
    departure_.handle_view();
    latency_monitor_.handle_view();
  }

  void publish_view(const ViewChange& change) {
    detector_.handle_view(change);
    // By index, since a handler may add another one.
    for (size_t index = 0, count = view_handlers_.size(); index < count; ++index) {
      view_handlers_[index](change);
    }
  }

  void update_coordinator() {
    const RaftNode& raft = replica_.get_raft();
    if (!raft.is_leader()) {
      coordinator_.reset();
      return;
    }
    if (!coordinator_) {
      coordinator_ = std::make_unique<ViewCoordinator>(platform_, replica_, messenger_, detector_);
    }
    coordinator_->schedule_step();
  }

  Platform& platform_;
  ViewReplica replica_;
  const View& view_;
  SiteTransport transport_;
  RoutingMessenger messenger_;
  ViewDisseminator disseminator_;
  SiteFailureHandler on_confirmed_failure_ = [](const SiteFailure&) {};
  FailureDetector detector_;
  SoleVoterGuard guard_;
  RequestForwarder forwarder_;
  SeedDialer dialer_;
  RequestSender sender_;
  SiteDeparture departure_;
  ConflictGuard conflict_guard_;
  LatencyMonitor latency_monitor_{platform_.loop, view_, messenger_, sender_};
  WithdrawalBackoff withdrawal_backoff_{platform_.loop, replica_,
                                        std::bind_front(&RequestSender::set_disk_stalled, &sender_)};
  StalledLeaderGuard stalled_leader_guard_{platform_.loop, replica_};
  std::unique_ptr<ViewCoordinator> coordinator_;  ///< Exists on the leader only.

  std::optional<std::pair<Origin, RaftMessage>> early_raft_message_;  ///< It waits for the first view of its history.
  Callback on_excluded_;
  View empty_view_;
  bool is_view_published_ = false;
  std::deque<ViewHandler> view_handlers_;
  SpeedClassFilter speed_class_filter_;
};

bool has_site_state(Storage& storage) { return read_site_record(storage).has_value(); }

void initialize_cluster(Storage& storage, const Uid& cluster_id, Callback on_synced) {
  // The first site is an offline member and the only voter, so its first start is an ordinary restart.
  const ProcessId process{.site = std::max<SiteId>(derive_uid(cluster_id, 0).low, 1)};
  View view{.cluster_id = cluster_id, .number = 1, .voters = {process.site}, .leader = process.site};
  view.sites[process.site] = {
      .process = process, .state = SiteState::kOffline, .join_view_number = 1, .state_view_number = 1};
  while (view.next_shard_id <= kCatalogShardCount) {
    view.shards[view.next_shard_id++] = {.kind = ShardKind::kCatalog, .primary = process};
  }
  const RaftState raft{.log = {.committed = {.index = view.number}, .committed_voters = view.voters}};
  write_site_record(storage, process.site, raft, view, {}, {.file_id = storage.get_file_id()}, std::move(on_synced));
}

MembershipService::MembershipService(Platform& platform, MembershipOptions options) {
  std::erase(options.seed_addresses, platform.network.get_local_address());
  components_ = std::make_unique<Components>(platform, std::move(options));
}

MembershipService::~MembershipService() = default;

Membership& MembershipService::get_membership() { return *components_; }

Messenger& MembershipService::get_messenger() { return components_->get_messenger(); }

std::set<SiteId> MembershipService::list_relayed_peers() const {
  return components_->get_messenger().list_relayed_peers();
}

bool MembershipService::is_member() const {
  return components_->get_view().has_process(components_->get_local_process());
}

const View& MembershipService::get_last_known_view() const { return components_->get_last_known_view(); }

void MembershipService::begin_leave(Callback on_left) { components_->get_departure().begin_leave(std::move(on_left)); }

void MembershipService::announce_result_blocks() { components_->announce_result_blocks(); }

bool MembershipService::is_leave_blocked() const { return components_->get_departure().is_leave_blocked(); }

bool MembershipService::awaits_checkpoint_handover() const {
  return components_->get_departure().awaits_checkpoint_handover();
}

void MembershipService::announce_offline() { components_->get_departure().announce_offline(); }

void MembershipService::exit_as_offline(Callback on_finished) {
  components_->get_departure().exit_as_offline(std::move(on_finished));
}

void MembershipService::set_disk_stalled(bool is_stalled) { components_->set_disk_stalled(is_stalled); }

void MembershipService::set_leave_time(int64_t unix_ms) { components_->set_leave_time(unix_ms); }

View MembershipService::build_last_logged_view() const { return components_->build_last_logged_view(); }

std::vector<ViewReceipt> MembershipService::list_view_receipts() const { return components_->list_view_receipts(); }

void MembershipService::execute_recovery(const RecoveryOrder& order, const std::optional<View>& view_without_quorum) {
  components_->execute_recovery(order, view_without_quorum);
}

bool MembershipService::is_unproven_copy() const { return components_->is_unproven_copy(); }

bool MembershipService::is_excluded() const { return components_->is_excluded(); }

const std::string& MembershipService::get_conflict() const { return components_->get_conflict(); }

void MembershipService::set_exclusion_handler(Callback on_excluded) {
  components_->set_exclusion_handler(std::move(on_excluded));
}

std::vector<SiteFailure> MembershipService::list_overdue_failures() const {
  return components_->list_overdue_failures();
}

void MembershipService::set_failure_handler(SiteFailureHandler on_confirmed_failure) {
  components_->set_failure_handler(std::move(on_confirmed_failure));
}

std::string MembershipService::describe_wait() const { return components_->describe_wait(); }

}  // namespace neap
