// Access by name to the tuning parameters of this process.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <variant>

#include "base/duration.h"

namespace neap::parameters {

template <class Value>
struct Variable {
  Value* value;
  Value default_value;
  Value minimum;
  Value maximum;
};

struct Parameter {
  std::variant<Variable<Duration>, Variable<double>, Variable<float>, Variable<int>, Variable<uint32_t>,
               Variable<size_t>>
      variable;
  /// It is a field of `site_limits` or `placement_model`, of which a simulated site can have its own copy.
  bool is_per_site = false;
};

using Table = std::map<std::string_view, Parameter>;

const Table& get_table();

/// Applies "NAME=VALUE". A duration has a unit, as in "250ms". Throws std::invalid_argument, having changed nothing, if
/// the name is unknown, or the value is malformed or outside its range. No site of this process may be running.
void set_parameter(std::string_view assignment);

/// Gives every parameter its default value.
void reset_parameters();

/// Returns a line for each parameter, with its name, value and range.
std::string format_table();

}  // namespace neap::parameters
