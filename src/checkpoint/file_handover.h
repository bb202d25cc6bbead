#pragma once

#include "checkpoint/object_upload.h"
#include "checkpoint/program_files.h"

namespace neap::checkpoint {

/// Has each object on the disk of a leaving site copied to one active site that lacks it. The copies are direct and
/// parallel, and need no catalog shard: a new holder reports itself in its RetentionQuery, and a download finds it.
///
/// The objects that no active site is known to have go first. Such an object is *required* unless another of its
/// leaving holders still has a replica: that site exits in a later view, and so finds the object required in its turn.
class FileHandover {
 public:
  struct Progress {
    size_t object_count = 0;  ///< Of those that have yet to be copied.
    size_t required_count = 0;
  };

  explicit FileHandover(SiteContext& context) : context_(context) {}

  /// Starts the copies that are due, and ends those of released objects.
  Progress advance_copies(const std::map<Uid, ProgramFiles>& programs);

 private:
  using ObjectKey = std::pair<Uid, BlockId>;

  struct DueObject {
    ObjectKey key;
    ProgramFiles::ObjectInfo info;
    std::vector<SiteId> holders;
    bool has_active_holder = false;
    bool is_required = false;
    bool is_deferred = false;
  };

  std::vector<DueObject> list_due_objects(const std::map<Uid, ProgramFiles>& programs) const;
  void start_copy(const DueObject& object);

  SiteContext& context_;
  std::map<ObjectKey, std::unique_ptr<ObjectUpload>> uploads_;
  /// With the number of active sites from which on a copy that no site has accepted is tried again.
  std::map<ObjectKey, size_t> finished_objects_;
  TimePoint start_time_ = context_.platform.loop.get_time();
};

}  // namespace neap::checkpoint
