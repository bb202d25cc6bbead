#pragma once

#include <optional>

#include "catalog/catalog_protocol.h"

namespace neap {

/// Returns the refusal of a request that exceeds a limit, or nullopt.
std::optional<catalog::Failure> validate_request(const catalog::Request& request);

/// Returns the catalog shard that answers `request`.
ShardId get_request_shard(const catalog::Request& request);
/// Returns the program that `request` concerns. Its relocation overrides get_request_shard().
std::optional<ProgramUid> get_request_program(const catalog::Request& request);

}  // namespace neap
