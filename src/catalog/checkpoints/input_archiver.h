#pragma once

#include "catalog/checkpoints/checkpoint_state.h"
#include "memory/item_space.h"

namespace neap {

/// Answers an InputsRequest: stores the inputs that one catalog shard has of a program, its module included.
class InputArchiver {
 public:
  InputArchiver(const CheckpointServices& services, ItemSpace& items) : services_(services), items_(items) {}

  void handle_request(ShardId sender, const InputsRequest& request);
  void cancel_upload(const ProgramUid& program) { uploads_.erase(program); }

 private:
  CheckpointServices services_;
  ItemSpace& items_;
  /// With the number of the request.
  std::map<ProgramUid, std::pair<uint64_t, CheckpointStore::Handle>> uploads_;
};

}  // namespace neap
