// The objects of one program on this site's disk.
//
//   PROGRAM.HASH.SIZE                A block. Objects share their equal blocks.
//   PROGRAM.HASH.SIZE.NUMBER.KIND    A copy of an object's root block, written once all its blocks are synced.
#pragma once

#include <memory>

#include "checkpoint/object_blocks.h"
#include "checkpoint/protocol.h"
#include "platform/file_store.h"

namespace neap::checkpoint {

struct FileName {
  Uid program;
  BlockId block;
  std::optional<ObjectLabel> label;
};

std::optional<FileName> parse_file_name(const std::string& name);

class ProgramFiles {
 public:
  /// No block is removed while one exists.
  using BlockLease = std::shared_ptr<const void>;

  struct ObjectInfo {
    ObjectLabel label;
    uint64_t byte_count = 0;
    ReplicaRange replica_range = {};   ///< Empty after a restart.
    std::vector<SiteId> holders = {};  ///< As far as they are known.
  };

  ProgramFiles(FileStore& files, const Uid& program) : files_(files), program_(program) {}
  ProgramFiles(const ProgramFiles&) = delete;
  ProgramFiles& operator=(const ProgramFiles&) = delete;
  ~ProgramFiles() = default;

  void add_existing_file(const FileName& name);
  BlockLease lease_blocks() const { return lease_; }
  /// Returns whether there is no file, lease or unfinished operation. Only then may the object be destroyed while the
  /// event loop runs.
  bool is_unused() const { return objects_.empty() && blocks_.empty() && lease_.use_count() == 1; }

  bool has_block(const BlockId& block) const { return blocks_.contains(block); }
  void write_block(const BlockId& block, const Buffer& contents, FileStore::WriteHandler on_written);
  /// Removes the block if it is damaged, so that the next object writes it again.
  void read_block(const BlockId& block, FileStore::ReadHandler on_read);
  /// All blocks of `index` and `root` have been written.
  void add_object(const BlockId& root, ObjectLabel label, const ReplicaRange& replica_range, const ObjectIndex& index,
                  FileStore::WriteHandler on_written);
  void record_holders(const HolderNotice& notice);
  /// Returns each root, with its newest label.
  std::map<BlockId, ObjectInfo> list_objects() const;
  /// Returns the blocks of the objects for which is_result_block() holds, with their roots.
  std::set<BlockId> list_result_blocks() const;
  /// Returns the holders of the objects that have at least a quarter of the bytes of `blocks`.
  std::set<SiteId> find_similar_holders(const BlockMap& blocks) const;
  /// Returns the size of those of `blocks` that the object `root` has.
  uint64_t count_shared_bytes(const BlockId& root, const BlockMap& blocks) const;
  ManifestReply find_newest_manifest() const;
  void remove_unretained_files(const RetentionReply& retention);
  /// Returns the last argument of remove_unretained_files().
  const RetentionReply& get_retention() const { return retention_; }

 private:
  struct Object {
    bool is_manifest = false;
    std::vector<BlockId> blocks;
    ReplicaRange replica_range;
    std::vector<SiteId> holders;
  };
  using ObjectKey = std::pair<uint64_t, BlockId>;  ///< The number and the root.

  std::string format_name(const BlockId& block, std::optional<ObjectLabel> label = {}) const;

  FileStore& files_;
  Uid program_;
  std::set<BlockId> blocks_;
  std::map<ObjectKey, Object> objects_;
  RetentionReply retention_;
  BlockLease lease_ = std::make_shared<bool>();
};

}  // namespace neap::checkpoint
