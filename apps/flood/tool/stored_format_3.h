// Decoders for forecasts that an earlier release stored in format 3 (description.h).
#pragma once

#include <string_view>

#include "tool/description.h"

namespace flood::format_3 {

/// `bytes` follow the format tag.
Description decode_description(std::string_view bytes);
MemberTotals decode_member_totals(std::string_view bytes);

}  // namespace flood::format_3
