#pragma once

#include <deque>
#include <map>

#include "catalog/checkpoints/input_archiver.h"
#include "catalog/checkpoints/program_restorer.h"
#include "catalog/name_table.h"
#include "catalog/output_repairer.h"
#include "catalog/program_coordinator.h"
#include "program/salvage.h"
#include "program/shared_items.h"
#include "program/tombstone_set.h"

namespace neap {

/// The contents of a catalog shard: the names, program records and inputs that hash to it. It runs no frames.
class CatalogShard : public StateMachine, private AdoptionHost {
 public:
  CatalogShard(MemoryServices& services, Membership& membership, CheckpointStore* checkpoint_store, Shard& shard,
               const RecordMap& records);

  void collect_changes(std::vector<Mutation>& mutations) override;
  void handle_message(ShardId sender, const Message& message) override;
  bool is_delaying_move() const override;

  /// `request` is valid and belongs to this shard. `send_reply` is called once the reply's basis is saved.
  void handle_request(catalog::Request request, absl::AnyInvocable<void(catalog::Reply)> send_reply);
  void handle_view_change();
  /// Tells `holder` which of its stored objects of `program` are still needed.
  void answer_retention_query(SiteId holder, const ProgramUid& program, const std::set<BlockId>& roots);
  /// Returns whether a result or one of its blocks lacks its third copy, and is about to get it.
  bool awaits_result_copies() const;
  ItemSpace& get_shared_items() { return shared_items_.get_space(); }

 private:
  bool has_program_ended(const ProgramUid& program) const { return ended_programs_.contains({program}); }
  void begin_salvage(const RecordMap& records);
  RunCoordinator* find_run(const AttemptId& attempt);
  void release_superseded_programs(const ProgramUid& ended_program);
  void handle_item_message(ShardId sender, ItemMessage& message);
  void handle_report(ShardId sender, AttemptReport& report);
  catalog::Reply create_program(const catalog::CreateProgram& request);
  void list_programs(const ProgramUid& first_program, Responder responder);
  catalog::Reply get_history(int64_t since_unix_ms) const;
  catalog::Reply record_failure(catalog::ReportFailure request);
  catalog::Reply put_input(catalog::PutInput& request);
  catalog::Reply read_module(const ProgramUid& program);
  void remove_program(const ProgramUid& program, Responder responder);
  /// Periodically applies SiteLimits::result_retention and upload_timeout. Ages are sums of timer intervals, so a
  /// site with a wrong date deletes nothing early.
  void schedule_expiry();
  void expire_programs(Duration elapsed);
  template <class Request>
  void handle_program_request(const Request& request, Responder responder);

  // catalog_relocation.cpp
  Presence get_presence(const ProgramUid& program) const final;
  bool is_restoring_programs() const final { return restorer_.is_pending(); }
  ProgramManifest make_manifest(const ProgramUid& program) const final;
  void handle_lost_inputs(const ProgramUid& program) final { programs_.at(program).handle_lost_inputs(); }
  void adopt_program(const ProgramUid& program, const ProgramManifest& manifest,
                     std::span<const StoredInput> inputs) final;
  /// Returns whether the record of `program` is not here, although it may be in another shard or in a manifest.
  bool is_record_absent(const ProgramUid& program) const;
  /// Erases a record that a relocation has superseded.
  void drop_program(const ProgramUid& program);
  void handle_relocations();
  void handle_relocation_end(ShardId sender, const RelocationEnd& end);
  /// Asks the home of each program with inputs in this shard whether it still needs them. A recovery may have lost the
  /// program's record, or its ProgramEnd. Likewise asks for the manifests of this shard's chunks.
  void check_orphans();
  void send_uploads_check(UploadsCheck check);
  void handle_uploads_check(UploadsCheck check);
  void handle_inputs_check(ShardId sender, const InputsCheck& check);
  /// Gives each result after `previous_program` the third copy that it lacks, one at a time.
  void repair_results(const ProgramUid& previous_program);
  /// Schedules a repair after a view change.
  void check_result_copies();
  void schedule_result_repair(Duration delay);
  /// Returns a responder that first waits for a current view, if one of `programs` may have been relocated, and drops
  /// the reply if it was.
  Responder confirm_homes(std::vector<ProgramUid> programs, Responder responder);
  void confirm_replies();

  RecordJournal journal_;
  EventHistory history_;
  ProgramQueue queue_;
  ProgramCoordinator::Context context_;
  TombstoneSet ended_programs_;
  PartTable parts_;
  SharedItems shared_items_;
  UploadTable uploads_;
  PinnedBodies bodies_;
  NameTable names_;
  SalvageBarrier salvage_barrier_;
  std::map<ProgramUid, ProgramCoordinator> programs_;
  std::map<ProgramUid, std::vector<ProgramUid>> superseded_programs_;  ///< By the program that supersedes them.
  InputArchiver archiver_{context_.get_checkpoint_services(), get_shared_items(), bodies_};
  ProgramAdopter adopter_{context_.get_checkpoint_services(), *this};
  ProgramRestorer restorer_;
  OutputRepairer output_repairer_{context_.get_checkpoint_services(), programs_};
  /// The replies that await a current view. A responder must not outlive the shard, so the membership holds none.
  std::shared_ptr<std::deque<Callback>> unconfirmed_replies_ = std::make_shared<std::deque<Callback>>();
  size_t confirming_reply_count_ = 0;  ///< The first of them, which the pending synchronization covers.
  std::map<ProgramUid, CheckpointStore::Handle> file_removals_;
  Timer input_check_timer_{context_.platform.loop};
  Timer result_repair_timer_{context_.platform.loop};
  TimePoint result_repair_time_;
  ProgramUid repaired_result_;      ///< The program whose result was last copied.
  std::set<SiteId> replica_sites_;  ///< The replicas and their targets, as of check_result_copies().
  Timer expiry_timer_{context_.platform.loop};
};

}  // namespace neap
