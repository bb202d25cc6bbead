#pragma once

#include <string_view>

namespace neap {

/// The files of a site's FileStore whose names have this prefix are a cache. On a real disk they have a directory and a
/// thread of their own, so they are ordered only among themselves, and their writes leave more space free.
inline constexpr std::string_view kCacheFilePrefix = "bodies/";

}  // namespace neap
