#include "faults/random_parameters.h"

#include "faults/random_source.h"
#include "parameters/membership.h"
#include "parameters/table.h"
#include "parameters/verification.h"

namespace neap::faults {
namespace {

/// Errors are likeliest at the ends of a range, so each of them has a chance of a third.
template <class Value>
Value draw_parameter_value(RandomSource& random, const parameters::Variable<Value>& variable) {
  const Value inner_value = variable.minimum + (variable.maximum - variable.minimum) * random.draw_count(1, 15) / 64;
  return random.draw_value({variable.minimum, inner_value, variable.maximum});
}

}  // namespace

RandomParameters::RandomParameters(uint64_t seed) {
  for (const auto& [name, parameter] : parameters::get_table()) {
    // With a generator for each name, a new parameter changes the values of no other.
    RandomSource random(seed ^ std::hash<std::string_view>()(name));
    if (!parameter.is_per_site && random.draw_chance(1.0 / 3)) {
      std::visit([&](const auto& variable) { *variable.value = draw_parameter_value(random, variable); },
                 parameter.variable);
    }
  }
  parameters::use_active_backups = 0;  // It has seed ranges of its own.
  parameters::max_small_pool_site_count = RandomSource(seed).draw_value({1, 1, 3, 64});
}

RandomParameters::~RandomParameters() { parameters::reset_parameters(); }

}  // namespace neap::faults
