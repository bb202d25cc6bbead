#include "catalog/program_output.h"

#include <fmt/core.h>

#include <charconv>

#include "base/codec.h"
#include "memory/record_key.h"

namespace neap {
namespace {

constexpr size_t kPageBytes = size_t{4} << 20U;
/// Follows the key of a batch's first value. A record without it is an AttemptOutput.
constexpr char kBatchKeySuffix = 'b';
constexpr size_t kEntryKeyBytes = sizeof(FrameId) + sizeof(uint64_t);

OutputBatch convert_entry(AttemptOutput entry) {
  return {entry.attempt,
          *entry.last_cut_number,
          {{std::move(entry.output.key), entry.depth, entry.frame, entry.call_index, std::move(entry.output.value)}}};
}

uint64_t count_block_bytes(const OutputBatch& batch) {
  uint64_t byte_count = 0;
  for (const OutputValue& value : batch.values) {
    byte_count += value.range.value().byte_count;
  }
  return byte_count;
}

}  // namespace

class ProgramOutput::PageBuilder {
 public:
  bool is_full() const { return byte_count_ >= kPageBytes; }

  void add_value(const OutputBatch& batch, const OutputValue& value) {
    if (value.range) {
      const auto [entry, is_new] = block_indexes_.emplace(&batch, page_.blocks.size());
      if (is_new) {
        page_.blocks.push_back({batch.block.value(), batch.values.size(), count_block_bytes(batch)});
      }
      page_.stored_values.push_back(
          {static_cast<uint32_t>(page_.entries.size()), entry->second, *value.range, value.compute_hash()});
    }
    page_.entries.push_back({value.key, value.bytes});
    byte_count_ += sizeof(catalog::StoredValue) + value.key.size() + value.bytes.size();
  }

  catalog::OutputPage take_page(std::string next_cursor) {
    page_.next_cursor = std::move(next_cursor);
    return std::move(page_);
  }

 private:
  catalog::OutputPage page_;
  std::map<const OutputBatch*, uint32_t> block_indexes_;
  size_t byte_count_ = 0;
};

ProgramOutput::ProgramOutput(RecordJournal& journal, const ProgramUid& program, RunRole role, const RecordMap& records)
    : journal_(journal),
      key_prefix_(role == RunRole::kDigest ? make_record_key("O", program) : make_key_prefix(program)) {
  for (const auto& [key, value] : select_records(records, key_prefix_)) {
    const bool is_batch = key.size() > key_prefix_.size() + kEntryKeyBytes;
    index_batch(is_batch ? decode<OutputBatch>(value) : convert_entry(decode<AttemptOutput>(value)));
  }
}

std::string ProgramOutput::make_key_prefix(const ProgramUid& program) { return make_record_key("o", program); }

std::string ProgramOutput::make_entry_key(const OutputBatch& batch) const {
  return make_record_key(key_prefix_, batch.values.at(0).frame, batch.values.at(0).call_index);
}

void ProgramOutput::save_batch(const OutputBatch& batch) {
  journal_.put_record(make_entry_key(batch) + kBatchKeySuffix, encode(batch));
}

void ProgramOutput::index_batch(OutputBatch batch) {
  const auto batch_index = static_cast<uint32_t>(batches_.size());
  for (uint32_t value_index = 0; value_index < batch.values.size(); ++value_index) {
    value_indexes_.push_back({batch_index, value_index});
  }
  if (batch.block) {
    block_indexes_[batch.block->root] = batch_index;
  }
  const OutputValue& first = batch.values.at(0);
  const std::array words{sequence_hashes_.empty() ? 0 : sequence_hashes_.back(),
                         batch.attempt.number,
                         first.frame.high,
                         first.frame.low,
                         first.call_index,
                         uint64_t{batch.values.size()}};
  sequence_hashes_.push_back(hash_bytes(std::as_bytes(std::span(words))).low);
  batches_.push_back(std::move(batch));
  is_sorted_ = false;
}

void ProgramOutput::add_batch(OutputBatch batch) {
  save_batch(batch);
  index_batch(std::move(batch));
}

void ProgramOutput::add_entry(AttemptOutput entry) { add_batch(convert_entry(std::move(entry))); }

std::vector<OutputBatch> ProgramOutput::list_checkpoint_batches(uint64_t number) const {
  std::vector<OutputBatch> batches;
  std::ranges::copy_if(batches_, std::back_inserter(batches),
                       [number](const OutputBatch& batch) { return batch.last_cut_number < number; });
  return batches;
}

void ProgramOutput::keep_checkpoint_entries(uint64_t number) {
  block_indexes_.clear();
  value_indexes_.clear();
  sequence_hashes_.clear();
  for (OutputBatch& batch : std::exchange(batches_, {})) {
    if (batch.last_cut_number < number) {
      index_batch(std::move(batch));
    } else {
      journal_.erase_prefix(make_entry_key(batch));
    }
  }
}

void ProgramOutput::clear() {
  block_indexes_.clear();
  value_indexes_ = std::vector<ValueIndex>();
  sequence_hashes_.clear();
  if (!std::exchange(batches_, {}).empty()) {
    journal_.erase_prefix(key_prefix_);
  }
}

const StoredObject* ProgramOutput::find_block(const BlockId& root) const {
  const auto entry = block_indexes_.find(root);
  return entry == block_indexes_.end() ? nullptr : &batches_[entry->second].block.value();
}

void ProgramOutput::set_block_holders(const BlockId& root, std::vector<SiteId> holders) {
  OutputBatch& batch = batches_[block_indexes_.at(root)];
  batch.block.value().holders = std::move(holders);
  save_batch(batch);
}

bool ProgramOutput::has_all_copies(const View& view) const {
  const auto active_count = std::ranges::count(std::views::values(view.sites), SiteState::kActive, &SiteInfo::state);
  return std::ranges::all_of(list_blocks(), [&](const StoredObject& block) {
    return block.count_live_holders(view) >= std::min<size_t>(active_count, StoredObject::kCopyCount);
  });
}

void ProgramOutput::sort_values() {
  if (!std::exchange(is_sorted_, true)) {
    std::ranges::sort(value_indexes_, {}, [this](ValueIndex index) {
      const OutputValue& value = get_value(index);
      return std::tie(value.key, value.depth, value.frame, value.call_index);
    });
  }
}

Uid ProgramOutput::compute_digest() {
  sort_values();
  Uid digest;
  for (const ValueIndex index : value_indexes_) {
    const OutputValue& value = get_value(index);
    const std::array parts{digest, hash_text(value.key), value.compute_hash()};
    digest = hash_bytes(std::as_bytes(std::span(parts)));
  }
  return digest;
}

catalog::Reply ProgramOutput::read_page(const std::string& cursor) {
  size_t index = 0;
  const char* cursor_end = cursor.data() + cursor.size();
  if (std::from_chars(cursor.data(), cursor_end, index).ptr != cursor_end || index > value_indexes_.size()) {
    return catalog::Failure{catalog::Failure::Code::kInvalidRequest, "the output cursor is not valid"};
  }
  sort_values();
  PageBuilder builder;
  for (; index < value_indexes_.size() && !builder.is_full(); ++index) {
    builder.add_value(batches_[value_indexes_[index].batch_index], get_value(value_indexes_[index]));
  }
  return builder.take_page(index < value_indexes_.size() ? std::to_string(index) : "");
}

catalog::OutputPage ProgramOutput::read_early_page(const std::string& cursor) const {
  const auto format_cursor = [this](size_t count) {
    return count == 0 ? "" : fmt::format("{}.{:x}", count, sequence_hashes_[count - 1]);
  };
  size_t count = 0;
  std::from_chars(cursor.data(), cursor.data() + cursor.size(), count);
  const bool is_restart = count > batches_.size() || format_cursor(count) != cursor;
  PageBuilder builder;
  for (count = is_restart ? 0 : count; count < batches_.size() && !builder.is_full(); ++count) {
    for (const OutputValue& value : batches_[count].values) {
      builder.add_value(batches_[count], value);
    }
  }
  catalog::OutputPage page = builder.take_page(format_cursor(count));
  page.is_restart = is_restart;
  page.has_more = count < batches_.size();
  return page;
}

}  // namespace neap
