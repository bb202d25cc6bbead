#include "execution/output_spool.h"

#include <fmt/core.h>

#include "base/codec.h"
#include "checkpoint/result_label.h"
#include "execution/damage_handler.h"
#include "memory/record_key.h"
#include "parameters/output.h"
#include "program/run_role.h"

namespace neap {
namespace {

static_assert(checkpoint::is_result_block({kResultBlockNumber}));

constexpr char kKeyByte = 'O';
/// The index entry of a value must be much smaller than the value. By default, this gives values of 256 bytes.
constexpr size_t kMaxValueCountPerMinBlock = 256;
/// Blocks overlap, so that the link is busy while the holders sync.
constexpr size_t kMaxUploadCount = 4;

/// Calls `on_group` with consecutive `values` whose size is about that of a block.
void visit_groups(std::vector<OutputValue> values, const auto& on_group) {
  std::vector<OutputValue> group;
  size_t group_bytes = 0;
  for (OutputValue& value : values) {
    const size_t byte_count = sizeof value + value.key.size() + value.bytes.size();
    if (!group.empty() && group_bytes + byte_count > parameters::max_result_block_bytes) {
      on_group(std::exchange(group, {}));
      group_bytes = 0;
    }
    group_bytes += byte_count;
    group.push_back(std::move(value));
  }
  if (!group.empty()) {
    on_group(std::move(group));
  }
}

}  // namespace

OutputSpool::OutputSpool(CheckpointStore* store, AttemptLink& link, const std::string& key_prefix,
                         const RecordMap& records, Callback on_change)
    : store_(store), link_(link), key_prefix_(key_prefix + kKeyByte), on_change_(std::move(on_change)) {
  link.set_output_spool(this);
  for (const auto& [key, value] : select_records(records, key_prefix_)) {
    const auto number = read_key_part<uint64_t>(key, key_prefix_.size());
    byte_count_ += (waiting_parts_[number] = decode<Part>(value)).bytes.size();
    next_sequence_number_ = std::max(next_sequence_number_, number + 1);
  }
  saved_part_end_ = next_sequence_number_;
  handle_empty_shard();
}

void OutputSpool::add_outputs(const Frame& frame, std::span<TaskOutput> outputs) {
  // A durable program cannot start again if a block is lost.
  const bool may_store = store_ != nullptr && !link_.get_info().is_durable;
  const size_t min_value_bytes = std::max<size_t>(parameters::min_result_block_bytes / kMaxValueCountPerMinBlock, 1);
  std::vector<OutputValue> sent_values;
  std::vector<OutputValue> stored_values;
  for (size_t index = 0; index < outputs.size(); ++index) {
    OutputValue value{std::move(outputs[index].key), frame.depth, frame.header.id, index,
                      std::move(outputs[index].value)};
    if (get_run_role(link_.get_id().number) == RunRole::kDigest) {
      value.hash = hash_output_value(std::exchange(value.bytes, {}));
    }
    const bool is_long = may_store && value.bytes.size() >= min_value_bytes;
    emitted_bytes_ += is_long ? value.bytes.size() : 0;
    (is_long && emitted_bytes_ >= parameters::min_result_block_bytes ? stored_values : sent_values)
        .push_back(std::move(value));
  }
  visit_groups(std::move(sent_values), [this](std::vector<OutputValue> group) { send_values(std::move(group)); });
  if (stored_values.empty()) {
    return;
  }
  visit_groups(std::move(stored_values), [this](std::vector<OutputValue> group) { add_part(std::move(group)); });
  link_.get_shard().call_when_saved([this, end = next_sequence_number_, token = std::weak_ptr(lifetime_token_)] {
    if (!token.expired()) {
      saved_part_end_ = end;
      start_uploads();
    }
  });
}

void OutputSpool::add_part(std::vector<OutputValue> values) {
  std::vector<Buffer> buffers;
  uint32_t offset = 0;
  for (OutputValue& value : values) {
    Buffer& bytes = buffers.emplace_back(std::exchange(value.bytes, {}));
    bytes.add_checksums();
    value.hash = hash_output_value(bytes);
    value.range = {0, offset, static_cast<uint32_t>(bytes.size())};
    offset += bytes.size();
  }
  const uint64_t number = next_sequence_number_++;
  const Part& part = waiting_parts_[number] = {std::move(values), Buffer::join_parts(buffers)};
  byte_count_ += part.bytes.size();
  mutations_.push_back({Mutation::Kind::kPut, make_record_key(key_prefix_, number), encode(part)});
}

void OutputSpool::handle_empty_shard() {
  if (!waiting_parts_.empty() && std::exchange(due_part_end_, next_sequence_number_) != next_sequence_number_) {
    start_timer_.start({}, [this] { start_uploads(); });
  }
}

void OutputSpool::start_uploads() {
  while (uploads_.size() < kMaxUploadCount) {
    auto end = waiting_parts_.begin();
    size_t block_bytes = 0;
    for (; end != waiting_parts_.end() && end->first < saved_part_end_ &&
           block_bytes < parameters::max_result_block_bytes;
         ++end) {
      block_bytes += end->second.bytes.size();
    }
    if (block_bytes == 0) {
      return;
    }
    if (block_bytes < parameters::max_result_block_bytes && waiting_parts_.begin()->first >= due_part_end_ &&
        !is_full()) {
      if (!delay_timer_.is_pending()) {
        delay_timer_.start(parameters::max_output_delay, [this] { handle_empty_shard(); });
      }
      return;
    }
    Parts parts;
    EventLoop& loop = link_.get_platform().loop;
    ResultBlock block{{loop.generate_random(), loop.generate_random()}};
    while (waiting_parts_.begin() != end) {
      block.parts.push_back(waiting_parts_.begin()->second.bytes);
      parts.insert(waiting_parts_.extract(waiting_parts_.begin()));
    }
    if (block_bytes < parameters::min_result_block_bytes) {
      send_parts(std::move(parts), std::nullopt);
      continue;
    }
    const auto upload = uploads_.insert(uploads_.end(), {std::move(parts)});
    upload->handle = store_->store_object(link_.get_id().program, encode(block), {kResultBlockNumber},
                                          {link_.get_shard().get_id(), key_prefix_}, {},
                                          [this, upload](std::optional<StoredObject> object) {
                                            Parts stored_parts = std::move(upload->parts);
                                            uploads_.erase(upload);
                                            send_parts(std::move(stored_parts), std::move(object));
                                            start_uploads();
                                          });
    link_.get_platform().reach_fault_point("output.upload_started");
  }
}

void OutputSpool::send_parts(Parts parts, std::optional<StoredObject> block) {
  if (!block && !std::ranges::all_of(parts, [](const auto& entry) { return entry.second.bytes.is_intact(); })) {
    return repair_value(link_, "an output value");
  }
  std::vector<OutputValue> values;
  uint32_t part_index = 0;
  for (auto& [number, part] : parts) {
    for (OutputValue& value : part.values) {
      const BlockRange range = value.range.value();
      if (block) {
        value.range = {part_index, range.offset, range.byte_count};
      } else {
        value.bytes = part.bytes.get_slice(range.offset, range.byte_count);
        value.hash.reset();
        value.range.reset();
      }
      values.push_back(std::move(value));
    }
    ++part_index;
    byte_count_ -= part.bytes.size();
    mutations_.push_back({Mutation::Kind::kErase, make_record_key(key_prefix_, number)});
  }
  send_values(std::move(values), std::move(block));
  link_.get_platform().reach_fault_point("output.index_sent");
  on_change_();
}

void OutputSpool::send_values(std::vector<OutputValue> values, std::optional<StoredObject> block) {
  link_.send_to_catalog(OutputBatch{link_.get_id(), link_.get_last_cut().number, std::move(values), std::move(block)});
}

// A value passes two stages, to the backup and to the disks, and each may hold as much as a channel.
bool OutputSpool::is_full() const { return byte_count_ / 2 > link_.get_platform().limits->max_channel_bytes; }

void OutputSpool::describe_uploads(std::vector<std::string>& details) const {
  if (!is_empty()) {
    details.push_back(fmt::format("{} bytes of output are being stored", byte_count_));
  }
}

void OutputSpool::collect_changes(std::vector<Mutation>& mutations) {
  std::ranges::move(std::exchange(mutations_, {}), std::back_inserter(mutations));
}

}  // namespace neap
