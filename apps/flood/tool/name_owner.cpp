#include "tool/name_owner.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <unistd.h>
#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <climits>
#include <random>
#include <thread>

namespace flood {
namespace {

constexpr std::string_view kOwnerPrefix = "flood/terrain/";
constexpr int kMaxClaimCount = 8;
constexpr int kMaxDelayMs = 500;

/// The hash leaves room for the rest of a claim, however long `name` is.
std::string get_claim_prefix(const std::string& name) {
  return fmt::format("flood/claim/{:016x}/", XXH3_64bits(name.data(), name.size()));
}

std::vector<std::string> list_claims(neap::Client& client, const std::string& name) {
  const std::string prefix = get_claim_prefix(name);
  std::vector<std::string> claims;
  for (const neap::NamedItemInfo& item : client.list_items()) {
    if (item.name.starts_with(prefix)) {
      claims.push_back(item.name);
    }
  }
  return claims;
}

void write_owner(neap::Client& client, const std::string& name, const NameOwner& owner) {
  client.put_item(std::string(kOwnerPrefix) + name, owner.terrain_hash + " " + owner.source);
}

/// Returns the owner, which may be another, or nothing if the claims of another terrain persist.
std::optional<NameOwner> elect_owner(neap::Client& client, const std::string& name, const NameOwner& candidate) {
  std::random_device random;
  const std::string own_prefix = get_claim_prefix(name) + candidate.terrain_hash;
  const std::string claim = fmt::format("{}/{:08x}{:08x}", own_prefix, random(), random());
  std::optional<NameOwner> owner = find_name_owner(client, name);
  for (int count = 0; !owner && count < kMaxClaimCount; ++count) {
    std::this_thread::sleep_for(std::chrono::milliseconds(count == 0 ? 0 : random() % kMaxDelayMs));
    client.put_item(claim, "");
    const bool is_uncontested = std::ranges::all_of(
        list_claims(client, name), [&](const std::string& other) { return other.starts_with(own_prefix); });
    owner = find_name_owner(client, name);
    if (!owner && is_uncontested) {
      write_owner(client, name, owner.emplace(candidate));
    }
    client.delete_item(claim);
  }
  return owner;
}

}  // namespace

std::string describe_scenario_source(const std::filesystem::path& path) {
  std::array<char, HOST_NAME_MAX + 1> host_name{};
  gethostname(host_name.data(), HOST_NAME_MAX);
  return fmt::format("{}:{}", host_name.data(), std::filesystem::absolute(path).lexically_normal().string());
}

std::optional<NameOwner> find_name_owner(neap::Client& client, const std::string& name) try {
  const std::pair<std::string, std::string> fields =
      absl::StrSplit(client.get_item(std::string(kOwnerPrefix) + name), absl::MaxSplits(' ', 1));
  return NameOwner{fields.first, fields.second};
} catch (const neap::ClientError& error) {
  if (error.get_code() != neap::ClientError::Code::kNotFound && error.get_code() != neap::ClientError::Code::kLost) {
    throw;
  }
  return std::nullopt;
}

void acquire_name(neap::Client& client, const std::string& name, const NameOwner& owner, bool replaces_owner) {
  if (replaces_owner) {
    return write_owner(client, name, owner);
  }
  const std::optional<NameOwner> current = elect_owner(client, name, owner);
  if (!current || current->terrain_hash != owner.terrain_hash) {
    throw NameConflict(
        fmt::format("the name \"{}\" belongs to a forecast of another terrain, {}; use another --project or file name, "
                    "or pass --replace if this terrain supersedes that one",
                    name, current ? "from " + current->source : "whose submitter is still running or was killed"),
        current ? current->terrain_hash : "");
  }
  if (current != owner) {
    write_owner(client, name, owner);
  }
}

void release_name(neap::Client& client, const std::string& name) {
  for (const std::string& claim : list_claims(client, name)) {
    client.delete_item(claim);
  }
  client.delete_item(std::string(kOwnerPrefix) + name);
}

}  // namespace flood
