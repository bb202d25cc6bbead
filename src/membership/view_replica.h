// A site's copy of the view, which is the state machine of the Raft log: entry number n produces view number n.
//
// Every site has a RaftNode, which is passive unless the site is a voter or a learner. The view advances by the node's
// commits and by ViewUpdates from any other site; both carry committed entries only, so they cannot disagree.
#pragma once

#include <deque>
#include <functional>

#include "membership/protocol.h"
#include "membership/site_record.h"
#include "membership/view_history.h"
#include "platform/platform.h"

namespace neap {

struct ViewAdvance {
  ViewChange change;
  std::vector<SiteInfo> departed_sites;  ///< The previous entries of the sites that are no longer live.
};

class ViewReplica {
 public:
  struct Handlers {
    std::function<void(SiteId receiver, RaftMessage message)> send_message;
    std::function<void(const ViewAdvance& advance)> on_view;
    std::function<void()> on_raft_step;
    std::function<void()> on_id_synced;
  };

  /// Reads the site's record, or creates a new site. A voter starts no election for `election_delay`.
  ViewReplica(Platform& platform, Duration election_delay, Handlers handlers);

  const ProcessId& get_process() const { return process_; }
  const View& get_view() const { return view_; }
  /// A site must not join before its id is on the disk: a crash would leave a member, or a voter, that never returns.
  /// The same goes for its incarnation, without which the disk would count as old.
  bool is_id_synced() const { return is_id_synced_; }
  /// Returns the view after the entries of the log that are not known to be committed.
  View build_last_logged_view() const;
  /// Returns whether any view so far has held this incarnation.
  bool was_admitted() const { return was_admitted_; }

  bool is_behind(const ViewRank& rank) const { return rank_view(view_) < rank; }
  /// Returns whether the disk is a copy from before `process`, of this site, started.
  bool predates_process(const ProcessId& process) const;
  /// Returns whether this site is the only voter, and its store is not the file that was last admitted. The original
  /// may have grown into a cluster, so it starts no election until it learns of that or accept_copy() is called.
  bool is_unproven_copy() const;
  void accept_copy() { provenance_.file_id = platform_.storage.get_file_id(); }

  /// Returns the receipt that was stored when this process started, and the newest.
  std::vector<ViewReceipt> list_view_receipts() const { return {initial_receipt_, receipt_}; }

  /// Call it for each message. The views that follow a silence may have waited in a buffer, so they get no receipt.
  void record_contact();

  /// A call that changes the node must be followed by process_raft_output().
  RaftNode& get_raft() { return raft_; }
  const RaftNode& get_raft() const { return raft_; }
  void process_raft_output();
  /// Passes `message` to the node, without its closure unless the local log shows that to be current.
  void handle_raft_message(const ProcessId& sender, RaftMessage message);
  /// Sets whether this site may start an election while it is the only voter, which it may by default.
  void set_sole_election_allowed(bool is_allowed);
  /// Takes effect at once, or when this process is admitted. The next persist_state() writes it.
  void close_voter(SiteId witness);

  /// Returns what a site with view `known_number` lacks.
  ViewUpdate build_update(uint64_t known_number) const;
  /// Returns the entry that produced the current view, or an empty update if the view came as a snapshot.
  ViewUpdate build_latest_update() const;
  void apply_update(const ViewUpdate& update);

  /// Writes the current state to the disk.
  void persist_state(Callback on_synced);

 private:
  using RaftMessages = std::vector<std::pair<SiteId, RaftMessage>>;

  ViewReplica(Platform& platform, Duration election_delay, Handlers handlers, SiteRecord record);

  void install_snapshot(const View& snapshot, ViewAdvance& advance);
  void record_admission();
  void apply_entry(const RaftEntry& entry, ViewAdvance& advance);
  void finish_step(std::optional<ViewAdvance> advance);
  void schedule_raft_timeout();

  Platform& platform_;
  Handlers handlers_;
  ProcessId process_;
  View view_;
  RaftNode raft_;
  ViewReceipt initial_receipt_ = read_view_receipt(platform_.storage);
  ViewReceipt receipt_ = initial_receipt_;
  int64_t contact_unix_ms_ = 0;
  TimePoint receipt_resume_time_ = TimePoint::min();
  DiskProvenance provenance_ = read_disk_provenance(platform_.storage);
  bool is_id_synced_ = true;
  std::optional<RaftClosure> closure_;  ///< Of this process.
  bool was_admitted_ = false;
  bool is_sole_election_allowed_ = true;

  std::deque<RaftEntry> history_;  ///< The entries that produced the latest views.
  size_t history_bytes_ = 0;
  std::deque<RaftMessages> unsynced_writes_;  ///< For each write in progress, the messages that wait for it.
  Timer raft_timer_;
  Timer persist_timer_;
};

}  // namespace neap
