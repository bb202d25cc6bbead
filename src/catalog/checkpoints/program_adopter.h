// Relocates programs to one catalog shard (see membership/program_homes.h).
//
// A shard adopts the running programs of an absent predecessor in id order, those of its own that a recovery has
// erased, and those of its own whose inputs are in an absent or emptied shard. It finds the newest manifest, loads it
// and the inputs, and only then proposes the relocation. So a program stays where it is unless it can resume.
// All of this is soft state: a view that names the shard as the home of a program that it lacks starts it again.
#pragma once

#include "catalog/checkpoints/checkpoint_state.h"

namespace neap {

/// The catalog shard, as its adopter sees it.
class AdoptionHost {
 public:
  enum class Presence : uint8_t { kUnknown, kPresent, kNeedsRelocation, kRemoved };

  virtual ~AdoptionHost() = default;

  virtual Presence get_presence(const ProgramUid& program) const = 0;
  /// Returns whether a ProgramRestorer may still find programs that are unknown now.
  virtual bool is_restoring_programs() const = 0;
  // These two are called only if the shard has the record of `program`.
  virtual ProgramManifest make_manifest(const ProgramUid& program) const = 0;
  virtual void handle_lost_inputs(const ProgramUid& program) = 0;
  /// Replaces any record of the program, and rolls it back or publishes its result.
  virtual void adopt_program(const ProgramUid& program, const ProgramManifest& manifest,
                             std::span<const StoredInput> inputs) = 0;
};

class ProgramAdopter {
 public:
  ProgramAdopter(const CheckpointServices& services, AdoptionHost& host) : services_(services), host_(host) {}

  void handle_view_change();
  /// Returns whether a list of the shard's programs would be incomplete for a moment.
  bool is_restoring_records() const;
  void handle_answer(ShardId sender, const RelocationEnd& answer);

 private:
  struct Adoption {
    ProgramHome home;  ///< The entry that it replaces.
    TimePoint start_time;
    std::optional<TimePoint> manifest_deadline;  ///< Until then, an obsolete manifest counts as none.
    CheckpointStore::Handle transfer;
    ProgramManifest manifest;
    std::vector<StoredInput> inputs;
    bool is_proposed = false;
  };

  bool should_adopt(const ProgramUid& program, const ProgramHome& home) const;
  ProgramHome make_next_home(const ProgramHome& home) const;
  void start_adoption(const ProgramUid& program, Adoption& adoption);
  void load_manifest(const ProgramUid& program, Adoption& adoption, const StoredObject& manifest);
  /// Returns whether the loaded manifest is obsolete, and an absent site may still return with a newer one.
  bool awaits_newer_manifest(Adoption& adoption) const;
  /// Loads the inputs of the catalog shards after `previous_shard`, and then proposes the relocation.
  void load_inputs(const ProgramUid& program, Adoption& adoption, ShardId previous_shard);
  void fail_adoption(const ProgramUid& program, Adoption& adoption);
  void finish_adoption(const ProgramUid& program, Adoption& adoption);
  /// Removes the entry of a program that this shard no longer has, once no earlier home can have its record.
  void remove_home(const ProgramUid& program, const ProgramHome& home);

  CheckpointServices services_;
  AdoptionHost& host_;
  std::map<ProgramUid, Adoption> adoptions_;
  std::map<ProgramUid, std::set<ShardId>> informed_shards_;  ///< Those that have answered a RelocationEnd.
  Timer timer_{services_.platform.loop};
};

}  // namespace neap
