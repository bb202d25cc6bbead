#pragma once

#include <filesystem>

#include "command/protocol.h"

namespace neap::command {

/// `directory` is that of the site's commands. The first call draws the site's number, and stores it there.
SiteIdentity load_site_identity(const std::filesystem::path& directory);

}  // namespace neap::command
