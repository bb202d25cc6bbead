#include "parameters/table.h"

#include <absl/strings/str_split.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include <charconv>
#include <stdexcept>

#include "base/assert.h"

namespace neap::parameters {
namespace {

Table& get_mutable_table() {
  static Table table;
  return table;
}

/// Returns true, so that it can initialize a variable.
template <class Value>
bool add_parameter(std::string_view name, Value& value, std::type_identity_t<Value> minimum,
                   std::type_identity_t<Value> maximum, bool is_per_site = false) {
  const Parameter parameter{Variable<Value>{&value, value, minimum, maximum}, is_per_site};
  const bool is_new = get_mutable_table().emplace(name, parameter).second;
  NEAP_ASSERT(is_new && minimum <= value && value <= maximum);
  return true;
}

}  // namespace
}  // namespace neap::parameters

#define NEAP_PARAMETER(type, name, default_value, minimum, maximum) \
  inline type name = default_value;                                 \
  [[maybe_unused]] const bool is_added_##name = add_parameter(#name, name, minimum, maximum)

#include "parameters/active_backups.h"
#include "parameters/batches.h"
#include "parameters/body_store.h"
#include "parameters/checkpoints.h"
#include "parameters/churn.h"
#include "parameters/contention.h"
#include "parameters/execution.h"
#include "parameters/lineage.h"
#include "parameters/membership.h"
#include "parameters/output.h"
#include "parameters/placement.h"
#include "parameters/program_queue.h"
#include "parameters/repetition.h"
#include "parameters/replication.h"
#include "parameters/scheduler.h"
#include "parameters/site_limits.h"
#include "parameters/transfer.h"
#include "parameters/verification.h"

namespace neap::parameters {
namespace {

#define NEAP_ADD_FIELD(object, name, minimum, maximum) add_parameter(#name, (object).name, minimum, maximum, true)

bool add_per_site_parameters() {
  NEAP_ADD_FIELD(site_limits, max_channel_bytes, 0, kGibibyte);
  NEAP_ADD_FIELD(site_limits, max_queued_bytes, 1, kGibibyte);
  NEAP_ADD_FIELD(site_limits, max_requested_block_bytes, 1, kGibibyte);
  NEAP_ADD_FIELD(site_limits, absent_element_batch_size, 0, 65536);
  NEAP_ADD_FIELD(site_limits, directory_block_size, 1, 4194304);
  NEAP_ADD_FIELD(site_limits, min_overlay_site_count, 0, 4096);
  NEAP_ADD_FIELD(site_limits, copy_eviction_interval, 0s, 1h);
  NEAP_ADD_FIELD(site_limits, input_eviction_interval, 20ms, 1h);
  NEAP_ADD_FIELD(site_limits, max_backlog_frame_count, 2, 1048576);
  NEAP_ADD_FIELD(site_limits, max_fused_call_time, 0s, 1s);
  NEAP_ADD_FIELD(site_limits, max_keyed_fusion_time, 0s, 1s);
  NEAP_ADD_FIELD(site_limits, min_lineage_bytes, 2 * kKibibyte, kGibibyte);
  NEAP_ADD_FIELD(site_limits, min_body_bytes, kKibibyte, 16 * kKibibyte);
  NEAP_ADD_FIELD(site_limits, min_loan_time, 500ms, 1h);
  NEAP_ADD_FIELD(site_limits, min_staged_packet_bytes, kKibibyte, kGibibyte);
  NEAP_ADD_FIELD(site_limits, flush_run_time_per_byte, 1ns, 1ms);
  NEAP_ADD_FIELD(site_limits, permission_fan_out, 2, 256);
  NEAP_ADD_FIELD(site_limits, max_unstaged_move_bytes, 0, kGibibyte);
  NEAP_ADD_FIELD(site_limits, min_large_shard_bytes, 4 * kKibibyte, kGibibyte);
  NEAP_ADD_FIELD(site_limits, blocked_write_timeout, 100ms, 1h);
  NEAP_ADD_FIELD(site_limits, max_progress_loss, 300ms, 24h);
  NEAP_ADD_FIELD(site_limits, audit_fraction, 0, 1);
  NEAP_ADD_FIELD(site_limits, scrub_time_per_byte, 1ns, 1ms);
  NEAP_ADD_FIELD(site_limits, scrub_pause, 1s, 24h);
  NEAP_ADD_FIELD(placement_model, lead_exponent, 0, 1);
  NEAP_ADD_FIELD(placement_model, displaced_load_factor, 0.01, 1);
  NEAP_ADD_FIELD(placement_model, spanning_interference, 1, 10);
  NEAP_ADD_FIELD(placement_model, token_cpu_s, 1e-7, 1e-3);
  NEAP_ADD_FIELD(placement_model, token_byte_cpu_s, 0, 1e-7);
  NEAP_ADD_FIELD(placement_model, token_delay_factor, 0, 10);
  NEAP_ADD_FIELD(placement_model, spanning_slack, 0, 2);
  NEAP_ADD_FIELD(placement_model, crash_stall_s, 0, 60);
  NEAP_ADD_FIELD(placement_model, part_count_exponent, 0, 0.5);
  NEAP_ADD_FIELD(placement_model, transfer_byte_cpu_s, 0, 1e-6);
  NEAP_ADD_FIELD(placement_model, horizon_s, 0.1, 1000);
  NEAP_ADD_FIELD(placement_model, settled_time_factor, 1, 1000);
  NEAP_ADD_FIELD(placement_model, min_relative_gain, 1e-4, 0.3);
  NEAP_ADD_FIELD(placement_model, transfer_uncertainty, 0, 0.5);
  NEAP_ADD_FIELD(placement_model, smoothing_time_s, 1e-3, 30);
  NEAP_ADD_FIELD(placement_model, default_work_s, 1e-4, 1);
  NEAP_ADD_FIELD(placement_model, default_bytes_per_s, 1e6, 1e10);
  NEAP_ADD_FIELD(placement_model, max_plan_site_count, 1, 128);
  NEAP_ADD_FIELD(placement_model, max_plan_anchor_count, 3, 65536);
  NEAP_ADD_FIELD(placement_model, min_plan_interval_s, 1e-3, 0.1);
  NEAP_ADD_FIELD(placement_model, max_plan_interval_s, 0.1, 5);
  NEAP_ADD_FIELD(placement_model, max_transfer_backlog_s, 0, 5);
  NEAP_ADD_FIELD(placement_model, transfer_timeout_s, 0.01, 60);
  return true;
}

[[maybe_unused]] const bool are_per_site_parameters_added = add_per_site_parameters();

std::string format_value(Duration value) { return absl::FormatDuration(absl::FromChrono(value)); }
std::string format_value(auto value) { return fmt::to_string(value); }

bool parse_value(const std::string& text, Duration& value) {
  absl::Duration duration;
  const bool is_valid = absl::ParseDuration(text, &duration);
  value = absl::ToChronoNanoseconds(duration);
  return is_valid;
}

bool parse_value(const std::string& text, auto& value) {
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  return error == std::errc() && end == text.data() + text.size();
}

template <class Value>
void set_variable(const Variable<Value>& variable, const std::string& name, const std::string& text) {
  Value value{};
  if (!(parse_value(text, value) && value >= variable.minimum && value <= variable.maximum)) {
    throw std::invalid_argument(fmt::format("expected a value from {} to {} for the parameter {}, got '{}'",
                                            format_value(variable.minimum), format_value(variable.maximum), name,
                                            text));
  }
  *variable.value = value;
}

}  // namespace

const Table& get_table() { return get_mutable_table(); }

void set_parameter(std::string_view assignment) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(std::string(assignment), absl::MaxSplits('=', 1));
  const auto entry = get_table().find(parts.first);
  if (entry == get_table().end()) {
    throw std::invalid_argument(fmt::format("unknown parameter '{}'; `neap parameters` lists the names", parts.first));
  }
  std::visit([&](const auto& variable) { set_variable(variable, parts.first, parts.second); }, entry->second.variable);
}

void reset_parameters() {
  for (const auto& [name, parameter] : get_table()) {
    std::visit([](const auto& variable) { *variable.value = variable.default_value; }, parameter.variable);
  }
}

std::string format_table() {
  constexpr std::string_view kRowFormat = "{:<36} {:>12} {:>12} {:>12}\n";
  std::string text = fmt::format(kRowFormat, "NAME", "VALUE", "MINIMUM", "MAXIMUM");
  for (const auto& entry : get_table()) {
    const auto format_row = [&](const auto& variable) {
      return fmt::format(kRowFormat, entry.first, format_value(*variable.value), format_value(variable.minimum),
                         format_value(variable.maximum));
    };
    text += std::visit(format_row, entry.second.variable);
  }
  return text;
}

}  // namespace neap::parameters
