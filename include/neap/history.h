// What a cluster remembers of its recent past: the result of Client::get_history().
#pragma once

#include "neap/client.h"

namespace neap {
inline namespace client_v1 {

struct ClusterEvent {
  enum class Kind : uint8_t {
    kProgramEnded,
    kProgramRestarted,  ///< From its start or from a checkpoint, so its progress fell.
    kSiteJoined,
    kSiteLeft,
    kSiteFailed,  ///< It crashed or stopped answering.
    kSiteQuarantined,
    kSiteReadmitted,
    kSiteSuspended,
    kClusterRecovered,  ///< By `neap recover`. It has neither an address nor a program.
  };

  Kind kind = Kind::kProgramEnded;
  int64_t unix_ms = 0;
  std::string address;  ///< Of the site, if the event has no program.
  std::string detail;
  std::optional<ProgramInfo> program;  ///< As it ended, or as it was before its restart. It has no log.
};

/// The totals that a program had reached `age_ms` ago.
struct ProgressSample {
  int64_t age_ms = 0;
  uint64_t run_time_ns = 0;
  uint64_t completed_units = 0;
};

struct OpenProgram {
  ProgramInfo program;
  std::vector<ProgressSample> samples;   ///< Since its last restart, oldest first. The last is its latest advance.
  std::vector<float> round_counts = {};  ///< From its WorkDeclaration.
};

struct ClusterHistory {
  std::vector<ClusterEvent> events;        ///< Oldest first. They outlast the removal of a program.
  std::vector<OpenProgram> open_programs;  ///< Those that have not ended.
  bool is_complete = true;                 ///< Otherwise the parts that unavailable sites hold are missing.
};

}  // namespace client_v1
}  // namespace neap
