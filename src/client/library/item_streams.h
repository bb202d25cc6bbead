// Named items to and from standard streams. The contracts are those of <neap/client.h>.
#pragma once

#include "client/request_channel.h"

namespace neap {

void put_item_from_stream(RequestChannel& channel, std::string_view name, std::istream& input, const Uid& upload_id);

/// A chunked value passes through a temporary file: an overwrite restarts the read, and `output` cannot be rewound.
void get_item_into_stream(RequestChannel& channel, std::string_view name, std::ostream& output);

}  // namespace neap
