// The requester's side of protocol.h. Its users choose the sites and the times, and it keeps their runs alive.
#pragma once

#include "membership/membership.h"
#include "platform/platform.h"
#include "repetition/protocol.h"

namespace neap {

class RemoteRepetition;

/// Routes the messages of servers to a site's RemoteRepetitions, and sends their heartbeats.
class RepetitionPlacer {
 public:
  RepetitionPlacer(Platform& platform, Membership& membership, Messenger& messenger,
                   repetition::AuditCounters& counters);

  Platform& get_platform() const { return platform_; }
  const View& get_view() const { return membership_.get_view(); }
  SiteId get_local_site() const { return membership_.get_local_process().site; }
  /// Returns the backup of `shard`, or kNoSite if that is this site or runs no tasks.
  SiteId find_working_backup(ShardId shard) const;
  /// Returns the first site after `previous_site`, in cyclic order of ids, that runs tasks and is not excluded, or
  /// kNoSite. With its successor, each site serves few others and over one connection.
  SiteId find_next_working_site(SiteId previous_site, const std::set<SiteId>& excluded_sites) const;
  /// Returns an odd number that no other call in the cluster returns.
  uint64_t allocate_id();

  /// Sends the Start of a kSample.
  void send_sample(SiteId server, repetition::Start start);
  void handle_message(SiteId server, repetition::Envelope envelope);

 private:
  friend class RemoteRepetition;

  /// `visitor` may destroy any repetition.
  void visit_repetitions(void (RemoteRepetition::*visitor)());
  void schedule_heartbeats();

  Platform& platform_;
  const Membership& membership_;
  Messenger& messenger_;
  repetition::AuditCounters& counters_;
  uint64_t id_count_ = 0;
  std::map<uint64_t, RemoteRepetition*> repetitions_;
  Timer heartbeat_timer_{platform_.loop};
};

/// The offers and the runs of one task on other sites. Destroying it cancels them.
class RemoteRepetition {
 public:
  /// A handler may destroy the repetition.
  class Listener {
   public:
    virtual ~Listener() = default;

    /// `server` has an offer, and expects to need `run_time`, which is 0 if it is unknown.
    virtual void handle_acceptance(SiteId /*server*/, Duration /*run_time*/) {}
    virtual void handle_item_request(SiteId /*server*/, const abi::Access& /*access*/) {}
    /// The run has ended. `result` is set for a retry.
    virtual void handle_completion(SiteId server, std::vector<uint64_t> digests, std::optional<Message> result) = 0;
    /// The server has cancelled the run, is silent, or is no longer live.
    virtual void handle_loss(SiteId server) = 0;
    virtual void handle_view_change() {}
  };

  RemoteRepetition(RepetitionPlacer& placer, Listener& listener, bool is_audit);
  RemoteRepetition(const RemoteRepetition&) = delete;
  RemoteRepetition& operator=(const RemoteRepetition&) = delete;
  ~RemoteRepetition();

  /// Sends `offer` to `servers`, of which the first is the first choice, and withdraws all other offers.
  void send_offers(std::vector<SiteId> servers, repetition::Offer offer);
  void withdraw_offers() { send_offers({}, {}); }
  /// Replaces any run on `server`. The inputs of `start` are whole, and wait until the link has room for an audit.
  void start_run(SiteId server, repetition::Start start);
  void answer_request(SiteId server, ItemSnapshot answer);
  /// Does nothing if `server` has no run.
  void cancel_run(SiteId server);
  /// Turns each kRequiredAudit into a kAwaitedAudit.
  void mark_awaited();

  size_t get_run_count() const { return runs_.size(); }
  bool has_run(SiteId server) const { return runs_.contains(server); }
  /// Returns whether all runs wait for workers, according to their last heartbeats.
  bool are_runs_queued() const;

 private:
  friend class RepetitionPlacer;

  struct Run {
    uint64_t id = 0;
    bool is_sent = false;
    PendingSend pending_start;
    /// These count heartbeat timers, so a pause of the process ends no run.
    Duration silence{};
    Duration timeout{};
    Duration heartbeat_interval{};
    uint64_t request_count = 0;
    uint64_t answer_count = 0;
    bool is_queued = false;
    repetition::PayloadAssembler assembler;
  };

  repetition::Channel get_channel(SiteId server) const;
  void handle_message(SiteId server, repetition::Envelope envelope);
  void send_heartbeat(SiteId server) const;
  void check_heartbeats();
  void handle_view_change();
  void abandon_run(SiteId server);

  RepetitionPlacer& placer_;
  Listener& listener_;
  bool is_audit_;
  bool is_awaited_ = false;
  uint64_t id_ = placer_.allocate_id();
  std::vector<SiteId> offered_sites_;
  std::map<SiteId, Run> runs_;
  uint32_t timeout_count_ = 0;
};

}  // namespace neap
