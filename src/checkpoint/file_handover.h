#pragma once

#include "checkpoint/object_upload.h"
#include "checkpoint/program_files.h"

namespace neap::checkpoint {

/// Has each object on the disk of a leaving site copied to one active site that lacks it. The copies are direct and
/// parallel, and need no catalog shard: a new holder reports itself in its RetentionQuery, and a download finds it.
///
/// The objects that no active site is known to have go first. Such an object is *required* unless another of its
/// leaving holders still has a replica: that site exits in a later view, and so finds the object required in its turn.
/// The leave waits for the other objects only for a limited time.
///
/// If the local replica of a shard still has most of an object's bytes, the copy waits for the shard's next replica.
/// That site writes the blocks from its own memory, so they cross the link once for both copies.
///
/// Until begin_leave(), the site is only evacuating, and omits the objects that the next checkpoints will replace.
class FileHandover {
 public:
  struct Progress {
    size_t object_count = 0;  ///< Of those that have yet to be copied.
    size_t required_count = 0;
    TimePoint optional_end_time;  ///< From then on, the leave waits only for the required objects.
  };

  explicit FileHandover(SiteContext& context) : context_(context) {}

  void begin_leave() { leave_time_ = context_.platform.loop.get_time(); }
  bool is_leaving() const { return leave_time_ != TimePoint::min(); }
  /// Starts the copies that are due, and ends those of released objects.
  Progress advance_copies(const std::map<Uid, ProgramFiles>& programs);

 private:
  using ObjectKey = std::pair<Uid, BlockId>;

  struct DueObject {
    ObjectKey key;
    ProgramFiles::ObjectInfo info;
    bool has_active_holder = false;
    bool is_required = false;
    bool is_deferred = false;
    bool is_lasting = false;
    bool awaits_replica = false;
  };

  std::vector<DueObject> list_due_objects(const std::map<Uid, ProgramFiles>& programs);
  /// Returns whether the local replica had most of the bytes of `object` when this was first asked.
  bool is_unchanged(const ProgramFiles& files, const DueObject& object);
  void start_copy(const DueObject& object);

  SiteContext& context_;
  std::map<ObjectKey, std::unique_ptr<ObjectUpload>> uploads_;
  /// With the number of active sites from which on a copy that no site has accepted is tried again.
  std::map<ObjectKey, size_t> finished_objects_;
  std::map<ObjectKey, bool> unchanged_objects_;
  TimePoint leave_time_ = TimePoint::min();
  TimePoint replica_wait_time_ = TimePoint::min();  ///< When an object last waited for a replica.
};

}  // namespace neap::checkpoint
