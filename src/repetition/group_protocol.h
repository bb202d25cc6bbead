// How a site, the *client*, has a *server* run a whole RepetitionGroup, whose intermediate outputs stay on the server.
// Over Service::kRetry. precopy.h and replay_delegation.h are the two uses.
//
//   GroupOpening -> GroupProgress   The server creates a group that runs like a replay. The client sends nothing
//   before. GroupBody, GroupTask            The inputs and the tasks. A task may refer to bodies and to outputs of
//   earlier tasks. GroupProgress                   From the server, after each body and each task that has matched its
//   digest. GroupResult                     From the server, for each task with an output that the opening has asked
//   for. GroupHandover -> GroupProgress  The server gives a body to one of its shards, and ends the group. GroupEnd
//   From either side, for a refusal, a mismatch or a cancellation.
//
// All of it is soft state, and commits nothing. Only outputs that have matched their digests leave the group. If a
// message is lost, the progress stops, and the client does without the group.
#pragma once

#include <variant>

#include "repetition/repetition_group.h"

namespace neap::repetition {

struct GroupOpening {
  AttemptId attempt;
  Sha256Digest module_digest{};
  std::vector<std::string> microthread_names;
  float core_share = 0;
  bool is_exclusive = false;  ///< A server that has a replay refuses it.
  std::set<BodyId> returned_ids = {};
};

/// The server retains the body.
struct GroupBody {
  BodyId id = 0;
  Buffer body;
};

struct GroupTask {
  Message inputs;  ///< These three are as in Repetition.
  uint64_t expected_digest = kNoDigest;
  BodyId first_output_id = 0;
  std::vector<BodyId> retained_ids = {};  ///< Outputs of this task or of later ones, to which later messages refer.
  std::vector<BodyId> released_ids = {};  ///< No later message refers to them.
};

struct GroupHandover {
  BodyId id = 0;
  // The arguments of BodyHandover::accept_prepared_body() for the shard `receiver`.
  ShardId receiver = kNoShard;
  ShardId sender = kNoShard;
  uint64_t push_id = 0;
};

struct GroupProgress {
  uint64_t body_count = 0;
  uint64_t task_count = 0;
  bool is_handed_over = false;
};

struct GroupResult {
  BodyId first_output_id = 0;
  Message result;  ///< An encoded TaskResult.
};

struct GroupEnd {};

using GroupContent =
    std::variant<GroupOpening, GroupBody, GroupTask, GroupHandover, GroupProgress, GroupResult, GroupEnd>;

}  // namespace neap::repetition
