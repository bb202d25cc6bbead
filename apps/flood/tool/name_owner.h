// The catchment that owns each name of a detached forecast, as the named item "flood/terrain/<name>".
//
// Items have no conditional write, so the first submitters of a name exclude each other as in Dekker's algorithm:
//
//   1. A submitter writes a *claim*, an item of its own that names its terrain, and then lists the name's claims.
//   2. If all have its terrain and the name still has no owner, it writes the owner.
//   3. It deletes its claim. If the name has no owner yet, it repeats these steps after a random delay.
//
// Of two submitters with different terrains, the later to write sees the other's claim or the owner. So at most one
// becomes the owner.
#pragma once

#include <neap/client.h>

#include <filesystem>
#include <optional>
#include <stdexcept>
#include <string>

namespace flood {

struct NameOwner {
  std::string terrain_hash;
  std::string source;  ///< From describe_scenario_source.

  bool operator==(const NameOwner&) const = default;
};

/// The name belongs to another catchment.
struct NameConflict : std::runtime_error {
  NameConflict(const std::string& message, std::string terrain_hash)
      : std::runtime_error(message), owner_terrain_hash(std::move(terrain_hash)) {}

  std::string owner_terrain_hash;  ///< Empty if there is only a claim.
};

/// Returns the host name and the absolute path of a scenario file.
std::string describe_scenario_source(const std::filesystem::path& path);

/// Returns nothing for a new name, for one of a release before 0.8.0, and if a recovery has lost the owner.
std::optional<NameOwner> find_name_owner(neap::Client& client, const std::string& name);
/// Makes `owner` the owner of `name`. Unless `replaces_owner`, throws NameConflict if another terrain has it.
void acquire_name(neap::Client& client, const std::string& name, const NameOwner& owner, bool replaces_owner);
/// Deletes the owner, and the claims of submitters that were killed.
void release_name(neap::Client& client, const std::string& name);

}  // namespace flood
