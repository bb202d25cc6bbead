// Output that cannot fail a forecast: a standard stream may be closed, on a full disk, or a pipe with no reader.
#pragma once

#include <cstdio>
#include <string_view>

namespace flood {

/// Call it before any file is opened. What libraries print on standard output then goes to standard error, because
/// GDAL's GRIB decoder would corrupt the output of --json.
void prepare_standard_streams();

/// `stream` is stdout or stderr. A failed write does not throw.
void print_text(std::FILE* stream, std::string_view text);

/// Returns whether print_text has failed to write to standard output.
bool has_output_failed();

}  // namespace flood
