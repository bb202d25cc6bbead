// The program of a job: one frame for each run. See command/protocol.h.
//
// A run is executed until it has an outcome, each time on a site that it has not used, if the pool has one:
//
// - A run that is stopped three times is missing.
// - A verified run needs two equal results from different sites. After three results with no such pair, it is missing.
// - Any other run needs one success, or two failures.
// - If only one site works, one result is enough, and is not verified.
#include <neap/neap.h>

#include "command/protocol.h"
#include "task/site_choice.h"

/// neap-worker defines it. A site starts a runner for a module that imports it, and does not audit that module.
extern "C" [[gnu::weak, gnu::visibility("default")]] bool neap_has_command_runner();

namespace neap::command {
namespace {

constexpr size_t kMaxStopCount = 3;
/// So many results outvote one faulty site.
constexpr size_t kMaxResultCount = 3;
/// So many declines mean that no other site can take the run at the moment, and further ones are delayed.
constexpr uint32_t kUndelayedDeclineCount = 8;

/// Declares a read without making it. The task's accesses must not depend on whether the site has unpacked the image,
/// because a retry on another site must repeat them.
struct DeclaredPart {
  using Target = ItemRange<char>;
  static abi::Access get_access(const Target& target) { return Read<char>::get_access(target); }
  DeclaredPart(const internal::TaskHost& /*host*/, const Target& /*target*/) {}
};

struct RunState {
  RunRequest request;
  std::vector<Execution> results;  ///< Only the first has emitted its files.
  std::vector<Execution> stops;
  uint32_t decline_count = 0;  ///< Since the last execution.
};

/// Returns nothing if this site declines the request.
std::optional<Execution> request_run(Context& context, const RunRequest& request, std::vector<std::string>& parts) {
  if (neap_has_command_runner == nullptr || !neap_has_command_runner()) {
    throw std::runtime_error("this worker cannot run commands");
  }
  send_message(encode_value(request));
  while (true) {
    auto reply = decode_value<Reply>(receive_message());
    switch (reply.kind) {
      case Reply::Kind::kPartRequest:
        send_message(context.read(context.get_input(reply.data)));
        break;
      case Reply::Kind::kOutputPart:
        parts.push_back(std::move(reply.data));
        break;
      case Reply::Kind::kEnd:
        return decode_value<Execution>(reply.data);
      case Reply::Kind::kDeclined:
        return std::nullopt;
      case Reply::Kind::kSiteError:
        throw std::runtime_error(reply.data);
    }
  }
}

/// The digests of the two differ.
std::string describe_difference(const Execution& first, const Execution& second) {
  auto first_files = first.file_hashes;
  auto second_files = second.file_hashes;
  std::ranges::sort(first_files);
  std::ranges::sort(second_files);
  decltype(first_files) differences;
  std::ranges::set_symmetric_difference(first_files, second_files, std::back_inserter(differences));
  if (differences.empty() && first.end.exit_code == second.end.exit_code) {
    return "one of its files after the first " + std::to_string(Execution::kMaxFileCount) + " differs";
  }
  return "its file '" + (differences.empty() ? "exit_code" : differences.front().first) + "' differs";
}

void emit_parts(Context& context, const RunState& state, const std::vector<std::string>& parts) {
  for (size_t index = 0; index < parts.size(); ++index) {
    context.emit_value({state.request.run.index, state.results.size(), index}, parts[index]);
  }
}

void emit_outcome(Context& context, const RunState& state, const RunOutcome& outcome) {
  context.emit_value({state.request.run.index, "outcome"}, outcome);
  context.add_progress(1);
}

RunOutcome make_unverified_outcome(const Execution& result, size_t execution_index) {
  return {result.end, static_cast<uint32_t>(execution_index), result.part_count, result.digest};
}

RunOutcome make_irreproducible_outcome(const RunState& state) {
  const Execution& first = state.results.front();
  const auto other = std::ranges::find_if(state.results, [&](const auto& each) { return each.digest != first.digest; });
  return {{.missing_reason = "is not reproducible: " + describe_difference(first, *other) + " between sites"}};
}

/// Returns the outcome if `result` decides it, and then emits the files if they differ from those of the first result.
std::optional<RunOutcome> decide_outcome(Context& context, const RunState& state, const Execution& result,
                                         const std::vector<std::string>& parts) {
  const auto index = static_cast<uint32_t>(state.results.size());
  if (!state.request.command.is_verified) {
    if (index > 0 && result.end.exit_code != 0) {
      return make_unverified_outcome(state.results.front(), 0);
    }
    emit_parts(context, state, parts);
    return result.end.exit_code == 0 ? std::optional(make_unverified_outcome(result, index)) : std::nullopt;
  }
  const auto match = std::ranges::find_if(state.results, [&result](const Execution& earlier) {
    return earlier.digest == result.digest && earlier.identity.site != result.identity.site;
  });
  const bool has_new_files = index == 0 || result.digest != state.results.front().digest;
  if (index == 0 || (match != state.results.end() && has_new_files)) {
    emit_parts(context, state, parts);
  }
  if (match == state.results.end()) {
    return std::nullopt;
  }
  // The client compares the files of one site with the digest of the other, so a wrong comparison here is noticed.
  return RunOutcome{result.end, has_new_files ? index : 0, result.part_count,
                    has_new_files ? match->digest : result.digest, true};
}

/// Leaves at least one of `site_count` working sites.
RunRequest make_request(const RunState& state, uint32_t site_count) {
  RunRequest request = state.request;
  const auto avoid_site = [&](const Execution& execution) {
    if (request.avoided_sites.size() + 1 < site_count &&
        std::ranges::count(request.avoided_sites, execution.identity.site) == 0) {
      request.avoided_sites.push_back(execution.identity.site);
    }
  };
  std::ranges::for_each(state.results, avoid_site);
  std::for_each(state.stops.rbegin(), state.stops.rend(), avoid_site);
  // No site knows the others' CPUs, so a run tries one further site for another model.
  if (request.command.is_verified && state.results.size() == 1 && state.decline_count == 0 && site_count > 2) {
    request.avoided_cpu_model = state.results.front().identity.cpu_model;
  }
  request.delays_decline = state.decline_count >= kUndelayedDeclineCount;
  return request;
}

void spawn_run(Context& context, const RunState& state, uint32_t site_count);

void continue_elsewhere(Context& context, const RunState& state, std::string_view choice_value) {
  for (uint32_t site_count = 1; site_count <= kSiteChoiceCount; ++site_count) {
    spawn_run(context, state, site_count);
  }
  context.emit_value(kSiteChoiceKey, choice_value);
}

/// `site_count` is the number of working sites up to kSiteChoiceCount, or 0 before the first execution.
void run_command(Context& context, RunState state, uint32_t site_count, const std::vector<DeclaredPart>& /*parts*/) {
  if (site_count == 1 && !state.results.empty()) {
    return emit_outcome(context, state,
                        state.results.size() == 1 ? make_unverified_outcome(state.results.front(), 0)
                                                  : make_irreproducible_outcome(state));
  }
  std::vector<std::string> parts;
  const RunRequest request = make_request(state, site_count);
  const std::optional<Execution> execution = request_run(context, request, parts);
  state.decline_count = execution ? 0 : state.decline_count + 1;
  if (execution && !execution->end.missing_reason.empty()) {
    state.stops.push_back(*execution);
    if (state.stops.size() == kMaxStopCount) {
      return emit_outcome(context, state, {execution->end});
    }
  } else if (execution) {
    if (std::vector<std::string> unused_parts; state.request.command.is_checked) {
      if (const Execution second = request_run(context, state.request, unused_parts).value();
          second.end.missing_reason.empty() && second.digest != execution->digest) {
        internal::throw_error<std::runtime_error>("run ", state.request.run.index,
                                                  " is not reproducible: ", describe_difference(*execution, second),
                                                  " between two executions");
      }
    }
    if (const std::optional<RunOutcome> outcome = decide_outcome(context, state, *execution, parts)) {
      return emit_outcome(context, state, *outcome);
    }
    state.results.push_back(*execution);
    if (state.results.size() == kMaxResultCount) {
      return emit_outcome(context, state, make_irreproducible_outcome(state));
    }
  }
  continue_elsewhere(context, state, execution ? "" : request.avoided_cpu_model != 0 ? kDeferredValue : kDeclinedValue);
}

void spawn_run(Context& context, const RunState& state, uint32_t site_count) {
  const RunRequest& request = state.request;
  std::vector<Item<char>> parts;
  for (const TreeDigests* tree : {&request.command.image, &request.command.files, &request.run.files}) {
    for (const std::string& digest : *tree) {
      parts.push_back(context.get_input(digest));
    }
  }
  context.spawn<run_command>(state, site_count, parts);
}

}  // namespace
}  // namespace neap::command

void neap_main(neap::Context& context, const neap::Arguments& /*arguments*/) {
  const auto job = context.read_input<neap::command::Job>(neap::command::kJobInputKey);
  context.print(job.fingerprint);
  context.emit_value("run_count", job.run_count);
  context.add_progress(0, job.runs.size());
  for (size_t index = 0; index < job.runs.size(); ++index) {
    neap::command::spawn_run(context, {{job.command, job.runs[index], job.run_checksums.at(index)}}, 0);
  }
}
