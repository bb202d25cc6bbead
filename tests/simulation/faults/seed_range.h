#pragma once

#include <cstdint>

namespace neap::faults {

/// The seeds of each range add one kind of load to the general scenario. The range with the value N has the seeds from
/// N * kSeedRangeSize, so a new kind changes no existing seed.
enum class SeedRange : uint8_t {
  kGeneral = 0,
  kBulkWork = 1,             ///< See bulk_work_check.h.
  kTransactions = 2,         ///< Tasks conflict on named and private items.
  kVerification = 7,         ///< Each episode has a program with optional verification, like a forecast.
  kFalsification = 12,       ///< A site falsifies every result of a program that is not verified.
  kDurableRestarts = 13,     ///< As kFalsification, but the program is durable.
  kBulkTransactions = 20,    ///< Both kBulkWork and kTransactions.
  kRecalls = 21,             ///< Executors offer queued tasks back; see RecallingExecutor.
  kParameters = 22,          ///< The tuning parameters are random; see random_parameters.h.
  kVerifiedParameters = 23,  ///< Both kVerification and kParameters.
  kContention = 24,          ///< Frames of any length are referred to contended items, and named items take deltas.
  kReadShapes = 26,          ///< Programs read each other's copies, scatter their reads of inputs, or join collections.
  kDiskWithdrawals = 34,     ///< Sites also report stalled disks; see membership/disk_withdrawal.h.
  kActiveBackups = 40,       ///< As kVerification, but with active backups, programs of all kinds and a faulty site.
  kActiveBackupParameters = 41,  ///< Both kActiveBackups and kParameters, and so also the branches of large pools.
  kFusion = 60,                  ///< Stencils are long and frequent, and their keyed frames are fused.
  kActiveBackupFusion = 61,      ///< Both kActiveBackups and kFusion.
  kFalsifiedFusion = 62,         ///< Both kFalsification and kFusion.
};

inline constexpr uint64_t kSeedRangeSize = 1'000'000'000;

constexpr bool is_in_range(uint64_t seed, SeedRange range) {
  return seed / kSeedRangeSize == static_cast<uint64_t>(range);
}

}  // namespace neap::faults
