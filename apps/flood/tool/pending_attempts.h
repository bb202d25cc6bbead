// The attempts of `run --detach` that the cluster has not recorded, as files of the submitting user.
//
// The cluster cannot know of a command that never reached it. With these files, a `collect` by the same user on the
// same machine does. Each is $XDG_STATE_HOME/neap-flood/<hash>/<name>, and holds the start time. There is one hash of
// the cluster key, which may be in several files, and one of the key file's path, which a change of the key keeps.
// Both include the project.
//
// <hash>.terrains/<name> holds the terrain that the user last submitted under the name. So a `collect` can tell that
// another user's catchment has the name, although the cluster's records are in order.
#pragma once

#include <neap/client.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace flood {

struct SubmittedTerrain {
  std::string start_time;
  std::string terrain_hash;
};

/// It stores nothing, and throws nothing, if the user has no writable state directory.
class PendingAttempts {
 public:
  PendingAttempts(const neap::ConnectOptions& connection, const std::string& project);

  void add_attempt(const std::string& name, const std::string& start_time) const;
  /// Returns whether there was one.
  bool remove_attempt(const std::string& name) const;  // NOLINT(modernize-use-nodiscard)
  [[nodiscard]] std::optional<std::string> find_start_time(const std::string& name) const;
  [[nodiscard]] std::vector<std::string> list_names() const;

  void record_terrain(const std::string& name, const SubmittedTerrain& terrain) const;
  void remove_terrain(const std::string& name) const;
  [[nodiscard]] std::optional<SubmittedTerrain> find_terrain(const std::string& name) const;

 private:
  std::vector<std::filesystem::path> directories_;  ///< Empty if nothing can be stored.
};

}  // namespace flood
