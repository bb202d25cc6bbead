#include "cli/recover_command.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <iostream>

#include "base/shard_id.h"
#include "cli/exit_code.h"
#include "cli/json_output.h"
#include "cli/text_output.h"

namespace neap::cli {
namespace {

void print_plan(const RecoveryPlan& plan) {
  if (plan.is_empty()) {
    std::cout << "Nothing to recover: the cluster waits for no absent site.\n";
  }
  if (!plan.excluded_addresses.empty()) {
    std::cout << fmt::format("Excluded permanently, with their data directories: {}\n",
                             fmt::join(plan.excluded_addresses, ", "));
  }
  if (plan.replaces_voters) {
    std::cout
        << "The voters have no quorum and are replaced. Changes that only the excluded sites know are lost. Make sure "
           "that those sites are stopped, and not merely unreachable.\n";
  }
  if (plan.single_copy_shard_count > 0) {
    std::cout << fmt::format("{} durable shards continue from one copy.{}\n", plan.single_copy_shard_count,
                             plan.unverified_shard_count == 0 ? " Those copies are current, and lose nothing." : "");
  }
  if (plan.unverified_shard_count > 0) {
    std::cout << fmt::format(
        "POSSIBLY STALE: {} durable shards. The excluded sites may have confirmed writes that the remaining copies "
        "lack, {}. "
        "Overwritten and deleted items would return with old values, and newer items and programs would not exist.\n",
        plan.unverified_shard_count,
        plan.unverified_since_unix_ms == 0
            ? "since an unknown time"
            : fmt::format("since {:%Y-%m-%d %H:%M:%S} UTC", fmt::gmtime(plan.unverified_since_unix_ms / 1000)));
  }
  if (plan.lost_catalog_shard_count > 0) {
    std::cout << fmt::format(
        "LOST: {} of the {} catalog shards, with all their named items, and their programs and results that have no "
        "third copy.\n",
        plan.lost_catalog_shard_count, kCatalogShardCount);
  }
  if (plan.lost_work_shard_count > 0) {
    std::cout << fmt::format("LOST: {} durable work shards, with the named items that a program last wrote there.\n",
                             plan.lost_work_shard_count);
  }
  if (plan.lost_catalog_shard_count + plan.lost_work_shard_count > 0) {
    std::cout << "LOST: every unfinished --durable program, and the named items that a lost shard was writing.\n";
  } else if (plan.unverified_shard_count > 0) {
    std::cout
        << "If a disk is known to be old, each unfinished program fails that is --durable or has no third copy.\n";
  }
}

}  // namespace

void recover_cluster(const ClientOptions& options, const std::string& confirmation_code, bool accepts_stale_data) {
  Client client = Client::connect(options.connection);
  const RecoveryPlan plan = client.plan_recovery();
  Json result{{"excluded_addresses", plan.excluded_addresses},
              {"replaces_voters", plan.replaces_voters},
              {"single_copy_shard_count", plan.single_copy_shard_count},
              {"lost_catalog_shard_count", plan.lost_catalog_shard_count},
              {"lost_work_shard_count", plan.lost_work_shard_count},
              {"unverified_shard_count", plan.unverified_shard_count},
              {"unverified_since_unix_ms", plan.unverified_since_unix_ms}};
  Json confirmed_fields = result;
  confirmed_fields.erase("single_copy_shard_count");  // See are_plans_equivalent().
  const std::string expected_code = format_uid(hash_text(confirmed_fields.dump())).substr(0, 8);
  const bool is_confirmed = !confirmation_code.empty();
  if (is_confirmed && !plan.is_empty()) {
    if (confirmation_code != expected_code) {
      throw CommandError(ExitCode::kFailure,
                         fmt::format("code {} does not match the current plan, so nothing was changed: "
                                     "run `neap recover` again",
                                     confirmation_code));
    }
    client.recover_cluster(plan, accepts_stale_data);
  }
  if (options.is_json) {
    result["confirmation_code"] = expected_code;
    result["needs_confirmation"] = !is_confirmed && !plan.is_empty();
    print_json(result);
  } else {
    print_plan(plan);
  }
  if (plan.is_empty()) {
    return;
  }
  if (is_confirmed) {
    std::cout << (options.is_json ? "" : "The recovery is applied.\n");
    flush_confirmation("the recovery is applied");
  } else if (!options.is_json) {
    std::cout << fmt::format("Nothing was changed. To proceed, run: neap recover --confirm {}{}\n", expected_code,
                             plan.unverified_shard_count > 0 ? " --accept-stale-data" : "");
  }
}

}  // namespace neap::cli
