#include "replication/staging.h"

#include "replication/followers.h"

namespace neap::replication {

class StagingTable::Handle final : public StagedChanges {
 public:
  Handle(StagingTable& table, Staging& staging) : table_(table), staging_(staging) {}
  Handle(const Handle&) = delete;
  Handle& operator=(const Handle&) = delete;

  ~Handle() override {
    staging_.has_handle = false;
    table_.schedule_advance();
  }

 private:
  StagingTable& table_;
  Staging& staging_;
};

std::unique_ptr<StagedChanges> StagingTable::add_staging(std::vector<Buffer> buffers, BodyPriority priority,
                                                         Callback on_staged) {
  Staging& staging = stagings_[next_id_++] = {std::move(buffers), priority, std::move(on_staged)};
  schedule_advance();
  return std::make_unique<Handle>(*this, staging);
}

void StagingTable::schedule_advance() {
  if (!stagings_.empty() && !timer_.is_pending()) {
    timer_.start(Duration::zero(), [this] { advance_stagings(); });
  }
}

void StagingTable::advance_stagings() {
  for (auto& [id, staging] : stagings_) {
    if (staging.has_handle && followers_.stage_buffers(id, staging.buffers, staging.priority) && staging.on_staged) {
      platform_.reach_fault_point("replication.changes_staged");
      std::exchange(staging.on_staged, nullptr)();
    }
  }
  // Afterwards, so that a staging inherits the held buffers of one that it replaces.
  std::erase_if(stagings_, [this](const auto& entry) {
    if (!entry.second.has_handle) {
      followers_.release_buffers(entry.first);
    }
    return !entry.second.has_handle;
  });
}

}  // namespace neap::replication
