// Predicts how programs with one deadline divide their cores. The scheduler advances them by equal numbers of rounds
// (scheduler/time_sharing.h), so the share of a program changes with the cost of its rounds and of the others'. That a
// small program yields to a large one of a similar length is not modelled: both end near the end of the longer one.
#pragma once

#include <span>
#include <vector>

namespace neap {

/// Converts between the rounds that a program has completed and the fraction of its progress units.
class RoundProfile {
 public:
  /// `round_counts` is as in WorkDeclaration, and not empty.
  explicit RoundProfile(std::span<const float> round_counts);

  double count_rounds(double unit_fraction) const;
  /// Returns 1 if `round_count` is beyond the program's end.
  double get_unit_fraction(double round_count) const;

 private:
  std::vector<double> cumulative_counts_ = {0};  ///< Strictly increasing.
};

struct SharingProgram {
  RoundProfile profile;
  double completed_fraction = 0;     ///< Of its units. It is below 1.
  double remaining_run_time_ms = 0;  ///< Positive.
};

/// Returns constant fractions of the cores with which `programs` would end at the same times as with their varying
/// shares, if the cores of each that ends pass to the others in proportion.
std::vector<double> compute_equivalent_shares(std::span<const SharingProgram> programs);

}  // namespace neap
