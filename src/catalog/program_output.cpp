#include "catalog/program_output.h"

#include <charconv>

#include "base/codec.h"
#include "memory/record_key.h"

namespace neap {
namespace {

constexpr size_t kPageBytes = size_t{8} << 20U;

}  // namespace

ProgramOutput::ProgramOutput(RecordJournal& journal, const ProgramUid& program, RunRole role, const RecordMap& records)
    : journal_(journal),
      has_hashed_values_(role == RunRole::kDigest),
      key_prefix_(has_hashed_values_ ? make_record_key("O", program) : make_key_prefix(program)) {
  for (const auto& [key, value] : select_records(records, key_prefix_)) {
    entries_.push_back(decode<AttemptOutput>(value));
  }
}

void ProgramOutput::add_entry(AttemptOutput entry) {
  journal_.put_record(make_record_key(key_prefix_, entry.frame, entry.call_index), encode(entry));
  entries_.push_back(std::move(entry));
  is_sorted_ = false;
}

std::string ProgramOutput::make_key_prefix(const ProgramUid& program) { return make_record_key("o", program); }

std::vector<AttemptOutput> ProgramOutput::list_checkpoint_entries(uint64_t number) const {
  std::vector<AttemptOutput> entries;
  std::ranges::copy_if(entries_, std::back_inserter(entries),
                       [number](const AttemptOutput& entry) { return *entry.last_cut_number < number; });
  return entries;
}

void ProgramOutput::keep_checkpoint_entries(uint64_t number) {
  for (const AttemptOutput& entry : std::exchange(entries_, list_checkpoint_entries(number))) {
    if (*entry.last_cut_number >= number) {
      journal_.erase_record(make_record_key(key_prefix_, entry.frame, entry.call_index));
    }
  }
}

void ProgramOutput::clear() {
  if (!std::exchange(entries_, {}).empty()) {
    journal_.erase_prefix(key_prefix_);
  }
}

void ProgramOutput::sort_entries() {
  if (!std::exchange(is_sorted_, true)) {
    std::ranges::sort(entries_, {}, [](const AttemptOutput& entry) {
      return std::tie(entry.output.key, entry.depth, entry.frame, entry.call_index);
    });
  }
}

Uid ProgramOutput::compute_digest() {
  sort_entries();
  Uid digest;
  for (const AttemptOutput& entry : entries_) {
    const Buffer value_hash = has_hashed_values_ ? entry.output.value : hash_output_value(entry.output.value);
    const std::array parts{digest, hash_text(entry.output.key), hash_bytes(value_hash.as_span())};
    digest = hash_bytes(std::as_bytes(std::span(parts)));
  }
  return digest;
}

catalog::Reply ProgramOutput::read_page(const std::string& cursor) {
  size_t index = 0;
  const char* cursor_end = cursor.data() + cursor.size();
  if (std::from_chars(cursor.data(), cursor_end, index).ptr != cursor_end || index > entries_.size()) {
    return catalog::Failure{catalog::Failure::Code::kInvalidRequest, "the output cursor is not valid"};
  }
  sort_entries();
  catalog::OutputPage page;
  for (size_t byte_count = 0; index < entries_.size() && byte_count < kPageBytes; ++index) {
    const TaskOutput& output = entries_[index].output;
    page.entries.push_back({output.key, output.value});
    byte_count += sizeof output + output.key.size() + output.value.size();
  }
  page.next_cursor = index < entries_.size() ? std::to_string(index) : "";
  return page;
}

}  // namespace neap
