#include "checkpoint/program_files.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "base/codec.h"
#include "checkpoint/result_label.h"

namespace neap::checkpoint {
namespace {

constexpr const char* kManifestKind = "manifest";
constexpr uint64_t kSimilarBytesDivisor = 4;

}  // namespace

std::optional<FileName> parse_file_name(const std::string& name) {
  const std::vector<std::string> fields = absl::StrSplit(name, '.');
  const bool has_label = fields.size() == 5;
  if (fields.size() != 3 && !has_label) {
    return std::nullopt;
  }
  const std::optional<Uid> program = parse_uid(fields[0]);
  const std::optional<Uid> hash = parse_uid(fields[1]);
  uint64_t byte_count = 0;
  ObjectLabel label{.is_manifest = fields.back() == kManifestKind};
  if (!program || !hash || !absl::SimpleAtoi(fields[2], &byte_count) ||
      (has_label && !absl::SimpleAtoi(fields[3], &label.number))) {
    return std::nullopt;
  }
  return FileName{*program, {*hash, byte_count}, has_label ? std::optional(label) : std::nullopt};
}

std::string ProgramFiles::format_name(const BlockId& block, std::optional<ObjectLabel> label) const {
  return fmt::format("{}.{}.{}", format_uid(program_), format_uid(block.hash), block.byte_count) +
         (label ? fmt::format(".{}.{}", label->number, label->is_manifest ? kManifestKind : "object") : "");
}

void ProgramFiles::add_existing_file(const FileName& name) {
  if (!name.label) {
    blocks_.insert(name.block);
    return;
  }
  const ObjectKey key(name.label->number, name.block);
  objects_[key].is_manifest = name.label->is_manifest;
  files_.read_file(format_name(name.block, name.label), [this, key, lease = lease_](std::optional<Buffer> root) {
    if (const auto object = objects_.find(key);
        root && object != objects_.end() && compute_block_id(*root) == key.second) {
      object->second.blocks = decode_index(*root).blocks;
    }
  });
}

void ProgramFiles::write_block(const BlockId& block, const Buffer& contents, FileStore::WriteHandler on_written) {
  files_.write_file(
      format_name(block), contents,
      [this, block, lease = lease_, on_written = std::move(on_written)](const std::string& error) mutable {
        if (error.empty()) {
          blocks_.insert(block);
        }
        on_written(error);
      });
}

void ProgramFiles::read_block(const BlockId& block, FileStore::ReadHandler on_read) {
  files_.read_file(format_name(block),
                   [this, block, lease = lease_, on_read = std::move(on_read)](std::optional<Buffer> contents) mutable {
                     if (!contents && blocks_.erase(block) > 0) {
                       files_.remove_file(format_name(block));
                     }
                     on_read(std::move(contents));
                   });
}

void ProgramFiles::add_object(const BlockId& root, ObjectLabel label, const ReplicaRange& replica_range,
                              const ObjectIndex& index, FileStore::WriteHandler on_written) {
  objects_[{label.number, root}] = {label.is_manifest, index.blocks, replica_range};
  files_.write_file(format_name(root, label), encode(index).header, std::move(on_written));
}

void ProgramFiles::record_holders(const HolderNotice& notice) {
  for (auto& [key, object] : objects_) {
    if (key.second == notice.root) {
      object.holders = notice.holders;
    }
  }
}

std::map<BlockId, ProgramFiles::ObjectInfo> ProgramFiles::list_objects() const {
  std::map<BlockId, ObjectInfo> infos;
  for (const auto& [key, object] : objects_) {
    // The catalog shard then repairs it. Its other files stay, since each holder may have lost a different one.
    const auto is_present = [this](const BlockId& block) { return has_block(block); };
    if (is_result_block({key.first}) && !(is_present(key.second) && std::ranges::all_of(object.blocks, is_present))) {
      continue;
    }
    ObjectInfo& info = infos[key.second] = {{key.first, object.is_manifest}, 0, object.replica_range, object.holders};
    for (const BlockId& block : object.blocks) {
      info.byte_count += block.byte_count;
    }
  }
  return infos;
}

std::set<BlockId> ProgramFiles::list_result_blocks() const {
  std::set<BlockId> blocks;
  for (const auto& [key, object] : objects_) {
    if (is_result_block({key.first})) {
      blocks.insert(key.second);
      blocks.insert(object.blocks.begin(), object.blocks.end());
    }
  }
  return blocks;
}

uint64_t ProgramFiles::count_shared_bytes(const BlockId& root, const BlockMap& blocks) const {
  const auto entry = std::ranges::find(objects_, root, [](const auto& other) { return other.first.second; });
  uint64_t byte_count = 0;
  for (const BlockId& block : entry == objects_.end() ? std::span<const BlockId>() : entry->second.blocks) {
    byte_count += blocks.contains(block) ? block.byte_count : 0;
  }
  return byte_count;
}

std::set<SiteId> ProgramFiles::find_similar_holders(const BlockMap& blocks) const {
  std::set<SiteId> holders;
  for (const auto& [root, info] : list_objects()) {
    if (count_shared_bytes(root, blocks) >= count_block_bytes(blocks) / kSimilarBytesDivisor) {
      holders.insert(info.holders.begin(), info.holders.end());
    }
  }
  return holders;
}

ManifestReply ProgramFiles::find_newest_manifest() const {
  ManifestReply newest;
  for (const auto& [key, object] : objects_) {
    newest = object.is_manifest ? ManifestReply{key.first, key.second} : newest;
  }
  return newest;
}

void ProgramFiles::remove_unretained_files(const RetentionReply& retention) {
  retention_ = retention;
  for (auto& [key, object] : objects_) {
    // An open object has newer holders than the retained one with the same root.
    if (const auto entry = retention.retained_objects.find(key.second);
        entry != retention.retained_objects.end() &&
        (key.first < retention.min_open_number || object.holders.empty())) {
      object.holders = entry->second;
    }
  }
  std::set<BlockId> used_blocks;
  std::erase_if(objects_, [&](const auto& entry) {
    const auto& [number, root] = entry.first;
    if (number < retention.min_open_number && !retention.retained_objects.contains(root) &&
        (!retention.queried_roots || retention.queried_roots->contains(root))) {
      files_.remove_file(format_name(root, ObjectLabel{number, entry.second.is_manifest}));
      return true;
    }
    used_blocks.insert(root);
    used_blocks.insert(entry.second.blocks.begin(), entry.second.blocks.end());
    return false;
  });
  // An object that does not change gets a label for each checkpoint. The oldest is synced, and the newest may be open.
  std::map<BlockId, std::vector<uint64_t>> numbers_by_root;
  for (const auto& [key, object] : objects_) {
    numbers_by_root[key.second].push_back(key.first);
  }
  for (const auto& [root, numbers] : numbers_by_root) {
    for (size_t index = 1; index + 1 < numbers.size(); ++index) {
      const auto object = objects_.extract({numbers[index], root});
      files_.remove_file(format_name(root, ObjectLabel{numbers[index], object.mapped().is_manifest}));
    }
  }
  std::erase_if(blocks_, [&](const BlockId& block) {
    const bool is_removed = lease_.use_count() == 1 && !used_blocks.contains(block);
    if (is_removed) {
      files_.remove_file(format_name(block));
    }
    return is_removed;
  });
}

}  // namespace neap::checkpoint
