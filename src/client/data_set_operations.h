// Data sets. The contracts are those of the functions of the same name in <neap/client.h>.
//
// A version of a data set is an upload (catalog/upload_table.h) that pins the bodies of its files. The named item holds
// the list of the files, and is written last, so a replacement is atomic. It ends the pins of the version before it.
// Bodies never change, so a reader that finds them all has one whole version; one that misses a body starts again.
#pragma once

#include <neap/data_file.h>

#include "client/request_channel.h"

namespace neap {

/// `upload_id` is random.
void put_data_set(RequestChannel& channel, std::string_view name, const std::filesystem::path& directory,
                  const Uid& upload_id);
void get_data_set(RequestChannel& channel, std::string_view name, const std::filesystem::path& output_directory);
std::vector<DataFileInfo> list_data_set(RequestChannel& channel, std::string_view name);

/// Returns whether a recovery that emptied `emptied_shards` has lost a file of the data set `name`.
bool has_lost_file(RequestChannel& channel, std::string_view name, const std::set<ShardId>& emptied_shards);
void check_data_set_name(std::string_view name);
/// Calls `try_version` with the files of the latest version until it returns true. It returns false if a body is
/// missing.
void use_latest_version(RequestChannel& channel, std::string_view name,
                        const std::function<bool(const std::vector<DataFile>& files)>& try_version);

}  // namespace neap
