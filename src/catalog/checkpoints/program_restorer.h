// Refills a catalog shard that a recovery has emptied, from the manifests on the other sites' disks.
//
// It publishes each result again. A program that had no checkpoint gets an entry in the view, from which the
// ProgramAdopter resumes it like one that had. Until the restorer has finished, the shard must neither deny that a
// program exists nor let a site delete its files. A record marks that time, so a new primary starts again.
#pragma once

#include "catalog/checkpoints/program_adopter.h"

namespace neap {

class ProgramRestorer {
 public:
  ProgramRestorer(const CheckpointServices& services, AdoptionHost& host, const RecordMap& records,
                  Callback on_finished);

  void start_restoration();
  void handle_view_change();
  bool is_pending() const { return is_pending_; }

 private:
  void load_next_manifest();
  void restore_program(const ProgramUid& program, ProgramManifest manifest, const StoredObject& object);
  void register_programs();

  CheckpointServices services_;
  AdoptionHost& host_;
  Callback on_finished_;
  bool is_pending_ = false;
  checkpoint::ManifestSearch::Manifests manifests_;  ///< Those that have yet to be loaded.
  std::set<ProgramUid> unregistered_programs_;
  CheckpointStore::Handle transfer_;
};

}  // namespace neap
