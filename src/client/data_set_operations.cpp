#include "client/data_set_operations.h"

#include <fmt/format.h>
#include <neap/value.h>

#include "catalog/chunk_manifest.h"
#include "client/data_directory.h"
#include "client/item_operations.h"
#include "memory/input_reference.h"

namespace neap {
namespace {

using Code = ClientError::Code;

constexpr size_t kMaxDownloadCount = 64;
constexpr uint64_t kMaxDownloadBytes = uint64_t{32} << 20;

std::vector<DataFile> decode_files(std::string_view name, const Buffer& index) {
  try {
    auto files = decode_value<std::vector<DataFile>>(index.as_span());
    check_files(files);
    return files;
  } catch (const std::logic_error& error) {
    throw ClientError(Code::kInvalid, fmt::format("data set '{}' has an invalid index: {}", name, error.what()));
  }
}

/// Downloads the parts of `files` in their order, some of them ahead of their use.
class PartDownloader {
 public:
  PartDownloader(RequestChannel& channel, const std::vector<DataFile>& files) : channel_(channel) {
    for (const DataFile& file : files) {
      uint64_t remaining_bytes = file.byte_count;
      for (const Sha256Digest& digest : file.part_digests) {
        parts_.push_back({digest, std::min(remaining_bytes, file.get_part_stride())});
        remaining_bytes -= parts_.back().byte_count;
      }
    }
  }

  /// Returns nothing if the cluster lacks the next part.
  std::optional<Buffer> take_next_part() {
    for (; started_count_ < std::min(parts_.size(), kMaxDownloadCount) && started_bytes_ < kMaxDownloadBytes;
         ++started_count_) {
      Part& part = parts_[started_count_];
      part.reply = channel_.start_request(catalog::GetItem{make_body_name(part.digest)});
      started_bytes_ += part.byte_count;
    }
    Part part = std::move(parts_.front());
    parts_.pop_front();
    --started_count_;
    started_bytes_ -= part.byte_count;
    bool is_lost = false;
    const std::optional<catalog::ItemReply> item = await_item(std::move(part.reply), is_lost);
    if (item && (item->value.size() != part.byte_count || compute_sha256(item->value.as_span()) != part.digest)) {
      throw ClientError(Code::kLost, fmt::format("{} does not match its digest", make_body_name(part.digest)));
    }
    return item ? std::optional(item->value) : std::nullopt;
  }

 private:
  struct Part {
    Sha256Digest digest{};
    uint64_t byte_count = 0;
    ReplyFuture reply;
  };

  RequestChannel& channel_;
  std::deque<Part> parts_;
  size_t started_count_ = 0;
  uint64_t started_bytes_ = 0;
};

}  // namespace

void check_data_set_name(std::string_view name) {
  if (name.empty() || name.size() > kMaxDataSetNameBytes) {
    throw ClientError(Code::kInvalid,
                      fmt::format("data set name has {} bytes, expected 1 to {}", name.size(), kMaxDataSetNameBytes));
  }
  if (name.find_first_of(std::string_view("=\0", 2)) != std::string_view::npos) {
    throw ClientError(Code::kInvalid, fmt::format("data set name {:?} contains '=' or a NUL byte", name));
  }
  check_unreserved_name(name);
}

void use_latest_version(RequestChannel& channel, std::string_view name,
                        const std::function<bool(const std::vector<DataFile>& files)>& try_version) {
  check_data_set_name(name);
  std::optional<Uid> incomplete_upload_id;
  std::optional<TimePoint> first_retry_time;
  while (!first_retry_time || channel.get_time() - *first_retry_time < channel.get_default_timeout()) {
    const catalog::ItemReply item = download_item(channel, std::string(name));
    const ChunkManifest manifest = parse_manifest(item.metadata).value_or(ChunkManifest());
    if (!*manifest.is_data_set) {
      throw ClientError(Code::kInvalid, fmt::format("item '{}' is not a data set", name));
    }
    if (manifest.upload_id == incomplete_upload_id) {
      throw ClientError(Code::kLost,
                        fmt::format("a file of data set '{}' was lost in a recovery: put or delete it", name));
    }
    if (try_version(decode_files(name, item.value))) {
      return;
    }
    incomplete_upload_id = manifest.upload_id;
    first_retry_time = first_retry_time.value_or(channel.get_time());
  }
  throw ClientError(Code::kUnavailable, fmt::format("timed out: data set '{}' was replaced during every read", name));
}

bool has_lost_file(RequestChannel& channel, std::string_view name, const std::set<ShardId>& emptied_shards) {
  const auto has_all_bodies = [&](const std::vector<DataFile>& files) {
    for (const DataFile& file : files) {
      for (const Sha256Digest& digest : file.part_digests) {
        bool is_lost = false;
        if (emptied_shards.contains(make_body_item_id(digest).directory_shard) &&
            !await_item(channel.start_request(catalog::GetItem{make_body_name(digest), 0, 0}), is_lost)) {
          return false;
        }
      }
    }
    return true;
  };
  try {
    if (!emptied_shards.empty()) {
      use_latest_version(channel, name, has_all_bodies);
    }
    return false;
  } catch (const ClientError& error) {
    // kNotFound and kInvalid mean that it has been deleted, or replaced by a plain item, since it was listed.
    if (error.get_code() != Code::kLost && error.get_code() != Code::kNotFound && error.get_code() != Code::kInvalid) {
      throw;
    }
    return error.get_code() == Code::kLost;
  }
}

void put_data_set(RequestChannel& channel, std::string_view name, const std::filesystem::path& directory,
                  const Uid& upload_id) {
  check_data_set_name(name);
  std::vector<DataFile> files = list_directory(directory);
  UploadPipeline opening(channel);
  opening.start_upload(catalog::OpenUpload{.name = std::string(name), .upload_id = upload_id}, 0);
  opening.finish_uploads();
  ChunkManifest manifest{.upload_id = upload_id, .is_data_set = AppendedField(true)};
  BodyUploader uploader(channel, upload_id, catalog::BodyHolderKind::kDataSet);
  std::set<Sha256Digest> digests;
  for (DataFile& file : files) {
    read_parts(directory, file, [&](const HashedBody& part, size_t /*part_index*/) {
      if (digests.insert(part.digest).second) {
        uploader.add_body(part, std::nullopt);
      }
    });
    manifest.byte_count += file.byte_count;
  }
  uploader.finish_uploads();
  channel.run_request<catalog::WriteReply>(
      catalog::PutItem{.name = std::string(name),
                       .value = Buffer::copy_from(encode_value(files)),
                       .metadata = std::string(encode(manifest).header.as_string_view())});
}

void get_data_set(RequestChannel& channel, std::string_view name, const std::filesystem::path& output_directory) {
  use_latest_version(channel, name, [&](const std::vector<DataFile>& files) {
    DirectoryWriter writer(output_directory);
    PartDownloader downloader(channel, files);
    for (const DataFile& file : files) {
      writer.begin_file(file);
      for (size_t index = 0; index < file.part_digests.size(); ++index) {
        const std::optional<Buffer> part = downloader.take_next_part();
        if (!part) {
          return false;
        }
        writer.append_part(part->as_string_view());
      }
    }
    writer.publish_files();
    return true;
  });
}

std::vector<DataFileInfo> list_data_set(RequestChannel& channel, std::string_view name) {
  std::vector<DataFileInfo> infos;
  use_latest_version(channel, name, [&infos](const std::vector<DataFile>& files) {
    for (const DataFile& file : files) {
      infos.push_back({file.path, file.byte_count, file.is_executable});
    }
    return true;
  });
  return infos;
}

}  // namespace neap
