// The context in which GDAL reads an input file: it cannot reach the network, and each of its messages is reported.
#pragma once

#include <functional>
#include <string>
#include <vector>

namespace flood {

/// Runs `read_file` on a thread that cannot create sockets, and waits for it. An error that GDAL reports is thrown even
/// if the call that reported it succeeded. GDAL's warnings are appended to `warnings`. Every message starts with
/// `description`. `read_file` must close the datasets that it opens.
void run_input_reader(const std::string& description, std::vector<std::string>& warnings,
                      const std::function<void()>& read_file);

/// For use inside run_input_reader. Throws if `decode_values` returns false, or if GDAL reports a new warning during
/// it: several decoders only warn when they substitute values for damaged data.
void check_decoding(const std::function<bool()>& decode_values);

}  // namespace flood
