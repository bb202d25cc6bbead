#pragma once

#include <absl/functional/any_invocable.h>

#include "catalog/catalog_protocol.h"

namespace neap {

/// Answers one client request, at most once. The reply leaves only when the shard's current state is saved, so it
/// neither acknowledges an unsaved write nor returns a value that a newer primary has overwritten.
using Responder = absl::AnyInvocable<void(catalog::Reply)>;

}  // namespace neap
