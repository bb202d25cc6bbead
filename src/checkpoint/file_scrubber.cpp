#include "checkpoint/file_scrubber.h"

#include "parameters/checkpoints.h"
#include "parameters/site_limits.h"

namespace neap::checkpoint {
namespace {

/// A desktop's site may run for less than the pause between two passes.
constexpr Duration kFirstPassDelay = std::chrono::minutes(10);
/// Opening a file costs about as much as reading this much of it.
constexpr uint64_t kFileOverheadBytes = uint64_t{64} << 10U;

}  // namespace

FileScrubber::FileScrubber(Platform& platform, std::map<Uid, ProgramFiles>& programs)
    : platform_(platform), programs_(programs) {
  timer_.start(kFirstPassDelay, [this] { start_pass(); });
}

void FileScrubber::start_pass() {
  for (const auto& [program, files] : programs_) {
    for (const BlockId& block : files.list_result_blocks()) {
      due_blocks_.emplace_back(program, block);
    }
  }
  if (!due_blocks_.empty()) {
    // A site that never finishes a pass then reads other files each time.
    const auto index = static_cast<ptrdiff_t>(platform_.loop.generate_random() % due_blocks_.size());
    std::ranges::rotate(due_blocks_, due_blocks_.begin() + index);
  }
  read_next_block();
}

void FileScrubber::read_next_block() {
  for (; !due_blocks_.empty(); due_blocks_.pop_back()) {
    const auto [program, block] = due_blocks_.back();
    if (const auto files = programs_.find(program); files != programs_.end() && files->second.has_block(block)) {
      due_blocks_.pop_back();
      const auto delay =
          platform_.limits->scrub_time_per_byte * static_cast<int64_t>(block.byte_count + kFileOverheadBytes);
      return files->second.read_block(block, [this, program = program, delay](const std::optional<Buffer>& contents) {
        if (!contents) {
          platform_.logger.warn("a result file of program {} is missing or has a checksum mismatch",
                                format_uid(program));
          platform_.reach_fault_point("checkpoint.scrubbed_file_damaged");
        }
        timer_.start(delay, [this] { read_next_block(); });
      });
    }
  }
  timer_.start(parameters::result_scrub_pause, [this] { start_pass(); });
}

}  // namespace neap::checkpoint
