#pragma once

#include "catalog/checkpoints/checkpoint_state.h"
#include "catalog/pinned_bodies.h"

namespace neap {

/// Answers an InputsRequest: stores the inputs that one catalog shard has of a program, its module included. The
/// shard of a referenced body stores that input, unless the body belongs to a stored data set.
///
/// Programs with the same bodies in the shard take turns, so that the holders receive those bodies only once.
class InputArchiver {
 public:
  InputArchiver(const CheckpointServices& services, ItemSpace& items, const PinnedBodies& bodies)
      : services_(services), items_(items), bodies_(bodies) {}

  void handle_request(ShardId sender, const InputsRequest& request);
  /// Makes this shard the owner of the archived `inputs` of a program that it adopts.
  void restore_inputs(std::span<const StoredInput> inputs);
  void cancel_upload(const ProgramUid& program);

 private:
  struct Upload {
    uint64_t request_number = 0;
    std::optional<Sha256Digest> sharing_key;
    absl::AnyInvocable<CheckpointStore::Handle()> start_transfer;
    CheckpointStore::Handle transfer;  ///< Null while it waits for its turn.
  };

  /// Starts one upload for each sharing key, and all that have none.
  void start_uploads();

  CheckpointServices services_;
  ItemSpace& items_;
  const PinnedBodies& bodies_;
  std::map<ProgramUid, Upload> uploads_;
};

}  // namespace neap
