#pragma once

#include "checkpoint/program_files.h"
#include "platform/platform.h"

namespace neap::checkpoint {

/// Reads the files of result blocks in the background. They stay for weeks and cannot be computed again, so the damage
/// of one copy must be found while others are intact. The read removes a damaged file, and the program's catalog shard
/// then stores the block again.
class FileScrubber {
 public:
  FileScrubber(Platform& platform, std::map<Uid, ProgramFiles>& programs);

 private:
  void start_pass();
  void read_next_block();

  Platform& platform_;
  std::map<Uid, ProgramFiles>& programs_;
  std::vector<std::pair<Uid, BlockId>> due_blocks_;
  Timer timer_{platform_.loop};
};

}  // namespace neap::checkpoint
