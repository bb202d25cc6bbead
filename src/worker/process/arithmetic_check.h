#pragma once

namespace neap {

/// Runs a known-answer test of floating-point arithmetic at each instruction set level that a module can select on this
/// CPU. Throws std::runtime_error if a result differs.
void check_arithmetic();

}  // namespace neap
