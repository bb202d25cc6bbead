// The attempts of `run --detach` that the cluster has not recorded, as files of the submitting user.
//
// The cluster cannot know of a command that never reached it. With these files, a `collect` by the same user on the
// same machine does. Each is $XDG_STATE_HOME/neap-flood/<hash>/<name>, and holds the start time. There is one hash of
// the cluster key, which may be in several files, and one of the key file's path, which a change of the key keeps.
#pragma once

#include <neap/client.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace flood {

/// It stores nothing, and throws nothing, if the user has no writable state directory.
class PendingAttempts {
 public:
  explicit PendingAttempts(const neap::ConnectOptions& connection);

  void add_attempt(const std::string& name, const std::string& start_time) const;
  /// Returns whether there was one.
  bool remove_attempt(const std::string& name) const;  // NOLINT(modernize-use-nodiscard)
  [[nodiscard]] std::optional<std::string> find_start_time(const std::string& name) const;
  [[nodiscard]] std::vector<std::string> list_names() const;

 private:
  std::vector<std::filesystem::path> directories_;  ///< Empty if nothing can be stored.
};

}  // namespace flood
