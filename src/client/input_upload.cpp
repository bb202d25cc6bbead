#include "client/input_upload.h"

#include <fmt/format.h>
#include <neap/value.h>

#include <future>

#include "client/data_directory.h"
#include "client/data_set_operations.h"
#include "memory/input_packing.h"
#include "memory/input_reference.h"

namespace neap {
namespace {

using Code = ClientError::Code;

/// Sharing a smaller input saves less than its pin and its second request cost.
constexpr size_t kMinReferencedInputBytes = size_t{64} << 10;
/// One thread packs about as fast as a link of 1 Gbit/s sends.
constexpr size_t kPackingThreadCount = 4;

void check_untagged(std::string_view key, std::string_view value) {
  if (has_packing_tag(value)) {
    throw ClientError(Code::kInvalid, fmt::format("input '{}' starts with the 16 bytes that mark a packed input", key));
  }
}

class InputUploader {
 public:
  InputUploader(RequestChannel& channel, const ProgramUid& program)
      : channel_(channel),
        program_(program),
        bodies_(channel, program, catalog::BodyHolderKind::kProgram),
        puts_(channel) {}

  void put_value(const std::string& key, const Buffer& value) {
    const ItemId input = make_input_item_id(program_, key);
    if (!indexes_.insert(input.index).second) {
      throw ClientError(Code::kInvalid, fmt::format("input key {:?} has the hash of another key", key));
    }
    uploaded_.shards.insert(input.directory_shard);
    puts_.start_upload(catalog::PutInput{program_, key, value}, value.size());
  }

  void add_inputs(const std::vector<SubmissionInput>& inputs) {
    std::deque<std::pair<std::string, std::future<HashedBody>>> pending_bodies;
    const auto upload_pending_bodies = [&](size_t remaining_count) {
      for (; pending_bodies.size() > remaining_count; pending_bodies.pop_front()) {
        add_body(pending_bodies.front().first, pending_bodies.front().second.get());
      }
    };
    for (const SubmissionInput& input : inputs) {
      if (input.digest && input.produce_value && input.byte_count >= kMinReferencedInputBytes) {
        add_known_input(input);
        continue;
      }
      std::string value = input.produce_value ? input.produce_value() : input.value;
      check_size(fmt::format("input '{}'", input.key), value.size(), abi::kMaxItemBytes);
      check_untagged(input.key, value);
      auto make_body = [&input, value = std::move(value)] {
        const std::optional<Buffer> packed = pack_input(value, input.row_length);
        return HashedBody(packed ? *packed : Buffer::copy_from(value));
      };
      const bool is_raster = input.row_length > 0;
      pending_bodies.emplace_back(
          input.key, std::async(is_raster ? std::launch::async : std::launch::deferred, std::move(make_body)));
      upload_pending_bodies(is_raster ? kPackingThreadCount - 1 : 0);
    }
    upload_pending_bodies(0);
  }

  void add_directory(const std::string& name, const std::filesystem::path& directory) {
    std::vector<DataFile> files = list_directory(directory);
    for (DataFile& file : files) {
      read_parts(directory, file, [&](const HashedBody& part, size_t part_index) {
        add_body(internal::make_data_part_key(name, file, part_index), part);
      });
    }
    add_index(name, files);
  }

  /// The program's own pins keep the version, whatever happens to the name.
  void add_stored_data_set(const std::string& name) {
    use_latest_version(channel_, name, [&](const std::vector<DataFile>& files) {
      std::set<Sha256Digest> digests;
      for (const DataFile& file : files) {
        digests.insert(file.part_digests.begin(), file.part_digests.end());
      }
      const std::optional<uint64_t> recovery_count = bodies_.pin_stored_bodies(digests);
      if (!recovery_count) {
        return false;
      }
      for (const DataFile& file : files) {
        const uint64_t stride = file.get_part_stride();
        for (size_t index = 0; index < file.part_digests.size(); ++index) {
          const auto byte_count = static_cast<uint32_t>(std::min(stride, file.byte_count - index * stride));
          put_reference(internal::make_data_part_key(name, file, index),
                        {file.part_digests[index], byte_count, /*is_archived=*/false, *recovery_count});
        }
      }
      add_index(name, files);
      return true;
    });
  }

  UploadedInputs finish_uploads() {
    bodies_.finish_uploads();
    puts_.finish_uploads();
    return uploaded_;
  }

 private:
  void put_reference(const std::string& key, const InputReference& reference) {
    put_value(key, encode_input_reference(make_input_item_id(program_, key), reference));
  }

  void add_body(const std::string& key, const HashedBody& body) {
    if (body.bytes.size() < kMinReferencedInputBytes) {
      return put_value(key, body.bytes);
    }
    bodies_.add_body(body, refer_to_body(key, body.digest, body.bytes.size()));
  }

  /// Returns the id of the input.
  ItemId refer_to_body(const std::string& key, const Sha256Digest& digest, size_t byte_count) {
    put_reference(key, {digest, static_cast<uint32_t>(byte_count), /*is_archived=*/true});
    uploaded_.shards.insert(make_body_item_id(digest).directory_shard);
    uploaded_.archived_byte_count += byte_count;
    return make_input_item_id(program_, key);
  }

  void add_known_input(const SubmissionInput& input) {
    check_size(fmt::format("input '{}'", input.key), input.byte_count, abi::kMaxItemBytes);
    if (input.row_length != 0) {
      throw ClientError(Code::kInvalid, fmt::format("input '{}' has both a digest and a row_length", input.key));
    }
    // Other programs would get these bytes for the digest.
    const auto produce_body = [&input] {
      const HashedBody body(Buffer::copy_from(input.produce_value()));
      check_untagged(input.key, body.bytes.as_string_view());
      if (body.digest != input.digest || body.bytes.size() != input.byte_count) {
        throw ClientError(Code::kInvalid,
                          fmt::format("input '{}' does not match its digest and byte_count", input.key));
      }
      return body.bytes;
    };
    bodies_.add_known_body(input.digest.value(), input.byte_count, produce_body,
                           refer_to_body(input.key, input.digest.value(), input.byte_count));
  }

  /// Also adds the files that are not one part.
  void add_index(const std::string& name, const std::vector<DataFile>& files) {
    for (const DataFile& file : files) {
      if (file.part_digests.empty()) {
        put_value(internal::make_data_file_key(name, file.path), {});
      } else if (file.part_digests.size() > 1) {
        put_reference(internal::make_data_file_key(name, file.path), {.recovery_count = UINT64_MAX});
      }
    }
    add_body(internal::make_data_index_key(name), HashedBody(Buffer::copy_from(encode_value(files))));
  }

  RequestChannel& channel_;
  ProgramUid program_;
  BodyUploader bodies_;
  UploadPipeline puts_;
  std::set<uint64_t> indexes_;
  UploadedInputs uploaded_;
};

}  // namespace

UploadedInputs upload_inputs(RequestChannel& channel, const ProgramUid& program, const Buffer& module_code,
                             const Submission& submission) {
  InputUploader uploader(channel, program);
  uploader.put_value("", module_code);
  for (const DataSetBinding& data_set : submission.data_sets) {
    if (data_set.directory.empty()) {
      uploader.add_stored_data_set(data_set.name);
    } else {
      uploader.add_directory(data_set.name, data_set.directory);
    }
  }
  uploader.add_inputs(submission.inputs);
  return uploader.finish_uploads();
}

void check_size(std::string_view subject, size_t byte_count, size_t max_byte_count) {
  if (byte_count > max_byte_count) {
    throw ClientError(Code::kInvalid,
                      fmt::format("{} has {} bytes, more than the limit of {}", subject, byte_count, max_byte_count));
  }
}

}  // namespace neap
