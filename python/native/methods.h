// The operations that the Python package calls by name. Arguments and results are lists of byte strings: a number is
// decimal text, and a record is the JSON of the `neap` command.
#pragma once

#include <neap/client.h>

#include <span>

namespace neap::python {

using Results = std::vector<std::string>;

/// Reads a call's arguments in order.
class ArgumentReader {
 public:
  explicit ArgumentReader(std::span<const std::string_view> arguments) : arguments_(arguments) {}

  std::string_view read_bytes();
  std::string read_string() { return std::string(read_bytes()); }
  int64_t read_integer();
  bool read_flag() { return read_integer() != 0; }
  /// A count, then that many strings.
  std::vector<std::string> read_strings();
  bool has_more() const { return !arguments_.empty(); }

 private:
  std::span<const std::string_view> arguments_;
};

/// `method` is "connect" or "start_local".
Client create_client(std::string_view method, ArgumentReader arguments);
Results run_method(Client& client, std::string_view method, ArgumentReader arguments);

}  // namespace neap::python
