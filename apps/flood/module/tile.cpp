// The tasks that compute rounds. Their buffers cause no page faults, because a worker's heap keeps freed memory.
#include <algorithm>
#include <cmath>

#include "module/tile_tokens.h"

namespace flood {
namespace {

/// What a round costs for each row, even if it is dry, in cell updates.
constexpr double kRowCost = 100;
constexpr size_t kMaxNeighbourCount = 8;

class TaskExecutor final : public RoundExecutor {
 public:
  explicit TaskExecutor(neap::Context& context) : context_(context) {}

  void run_ranges_in_parallel(size_t part_count, size_t min_range_length,
                              const RangeFunction& run_range) const override {
    context_.run_ranges_in_parallel(part_count, min_range_length, [&](neap::PartRange& range) {
      run_range(range.get_part(), [&range] { return range.claim_next_part(); });
    });
  }

  void release_bytes(const void* begin, const void* end) const override {
    context_.release_elements(std::span(static_cast<const std::byte*>(begin), static_cast<const std::byte*>(end)));
  }

 private:
  neap::Context& context_;
};

/// The capacity of an item has the room for this, since a state starts after at least a block of it.
std::span<Word> align_to_cache_line(std::span<Word> words) {
  return words.subspan(-reinterpret_cast<uintptr_t>(words.data()) / sizeof(Word) % kBlockWidth);
}

RoundResult run_round(neap::Context& context, PatchRound round, const std::optional<RoundPlan>& saved_part,
                      const MemberItems& items, TileIndex tile, const neap::Accumulate<int64_t>& series,
                      RowRing& ring) {
  context.set_anchor_progress(items.compute_anchor_progress(round.plan.window.end_s));
  Flow initial_flow;
  Halo initial_halo;
  if (round.plan.window.start_s == 0 && items.initial_flow_count > 0) {
    const std::string key = get_initial_flow_input_key(items.member_index % items.initial_flow_count, tile);
    initial_flow = unpack_flow(context.read_input<PackedFlow>(key), items.tiling.get_cells_with_halo(tile));
    initial_halo = initial_flow.get_halo();
    round.halos = {&initial_halo, 1};
  }
  Flow bank_factors;
  if (round.plan.is_resumed()) {
    const std::string key = get_bank_factor_input_key(items.member_index % items.initial_flow_count, tile);
    bank_factors = unpack_flow(context.read_input<PackedFlow>(key), items.tiling.get_cells_with_halo(tile));
    round.initial_bank_factors = &bank_factors;
  }
  if (saved_part) {
    const auto [flow, factors] = compute_saved_flow(round, *saved_part, ring);
    context.emit_value({kStateOutputPrefix, items.member_index, tile},
                       StateOutput{items.member_index, items.restart_count, flow});
    context.emit_value({kBankFactorOutputPrefix, items.member_index, tile},
                       StateOutput{items.member_index, items.restart_count, factors});
  }
  RoundResult result = advance_patch(round, ring);
  if (round.plan.saves_flow) {
    StateOutput output{items.member_index, items.restart_count};
    pack_flow<StateView>(round.new_state, round.input.cells, output.flow);
    context.emit_value({kStateOutputPrefix, items.member_index, tile}, output);
  }
  accumulate_series(round.plan, items.interval_count, result,
                    [&](size_t offset, std::span<const int64_t> terms) { series.apply(offset, terms); });
  return result;
}

}  // namespace

void advance_tile(neap::Context& context, const MemberItems& items, TileIndex tile, uint64_t superstep,
                  neap::Rewrite<Word> state, neap::Read<std::byte> tile_input, neap::Accumulate<int64_t> series,
                  const TileOrder& order, HaloHistory history, neap::Tokens<PackedHalo> packed_halos) {
  if (order.rounds.empty()) {
    return finish_superstep(context, items, tile, superstep, order, packed_halos.size(), {});
  }
  const Tiling& tiling = items.tiling;
  const auto input = neap::decode_value<PatchInput>(tile_input);
  // With one size for all tiles, the worker reuses the same buffers.
  const std::span<Word> item_words = state.allocate_uninitialized_elements(get_item_capacity(tiling));
  std::vector<PackedHalo> decoded_halos(packed_halos.size());
  std::ranges::copy(packed_halos, decoded_halos.begin());
  const TaskExecutor executor(context);
  const auto [halos, state_words] = unpack_halos(decoded_halos, state.get_old_elements(), item_words, executor);
  std::array<SentHalo, kMaxNeighbourCount> halo_buffers;
  const std::span<SentHalo> sent_halos = std::span(halo_buffers).first(order.halo_receivers.size());
  for (auto sent = sent_halos.begin(); const TileIndex receiver : order.halo_receivers) {
    sent++->assign_box(intersect(input.cells, tiling.get_cells_with_halo(receiver)));
  }
  RowRing ring;
  TileReport report;
  const auto run_planned_round = [&](const PlannedRound& planned, std::span<const Word> old_words,
                                     std::span<const Halo> round_halos, StateWriter& writer,
                                     ComputedHalos* next_halos) {
    const StateView old_state(input.cells, old_words);
    PatchRound round{kDefaultKernels, input, planned.plan, old_state, round_halos, writer, sent_halos, executor};
    round.is_first_of_task = report.rounds.empty();
    round.is_last_of_task = next_halos == nullptr;
    round.next_halos = next_halos;
    const RoundResult result = run_round(context, round, planned.saved_part, items, tile, series, ring);
    report.rounds.push_back(result.report);
    report.update_counts.add_counts(result.update_counts);
  };
  const std::span<const Word> old_words = get_state_words(state.get_old_elements());
  StateWriter new_state(input.cells, state_words);
  if (order.rounds.size() == 1) {
    run_planned_round(order.rounds.front(), old_words, halos, new_state, nullptr);
  } else {
    static_assert(kMaxRoundsPerExchange == 2);
    ScratchVector<Word> middle_words(item_words.size());
    StateWriter middle_state(input.cells, align_to_cache_line(middle_words));
    ComputedHalos middle_halos(input.cells, intersect(dilate(input.cells, tiling.halo_width / 2), tiling.model_box));
    run_planned_round(order.rounds.front(), old_words, halos, middle_state, &middle_halos);
    run_planned_round(order.rounds.back(), middle_state.get_words(), middle_halos.list_halos(), new_state, nullptr);
  }
  state.truncate_elements(item_words.size() - state_words.size() + new_state.get_words().size());

  std::array<WordPacker, kMaxNeighbourCount> packers;
  std::array<PackedHalo, kMaxNeighbourCount> packed_sent_halos;
  executor.run_in_parallel(sent_halos.size(), kMinHaloRangeLength, [&](size_t index) {
    SentHalo& sent = sent_halos[index];
    const bool is_change = std::ranges::count(history.receivers, order.halo_receivers[index]) > 0;
    if (!is_change) {
      extract_halo(new_state, sent);
    }
    packed_sent_halos[index] = {sent.box, new_state.bound_wet_cells(sent.box), is_change,
                                pack_halo(sent, packers[index])};
  });
  for (const PackedHalo* packed = packed_sent_halos.data(); const TileIndex receiver : order.halo_receivers) {
    send_halo(context, items, tile, receiver, superstep, *packed++);
  }
  finish_superstep(context, items, tile, superstep, order, packed_halos.size(), report);
}

void advance_member(neap::Context& context, const MemberItems& items, uint64_t task_index, neap::Rewrite<Word> state,
                    neap::Read<std::byte> tile_input, neap::Accumulate<int64_t> series,
                    neap::Read<std::byte> forecast_input, neap::Read<RainSample> rain, MemberJob job) {
  const Forecast forecast = neap::decode_value<ForecastInput>(forecast_input).forecast;
  const auto input = neap::decode_value<PatchInput>(tile_input);
  MemberProgress& progress = job.progress;
  const std::span<Word> item_words = state.allocate_uninitialized_elements(get_item_capacity(items.tiling));
  const std::span<Word> state_words = unpack_halos({}, {}, item_words).state_words;
  // The rounds write to the item and to `spare_words` in turn, so that the last of the planned ones writes to the item.
  const double max_cost = items.tiling.task_update_count;
  const int64_t planned_count = job.round_cost > 0 ? std::max<int64_t>(std::llround(max_cost / job.round_cost), 1) : 1;
  ScratchVector<Word> spare_words(planned_count > 1 ? item_words.size() : 0);
  std::span<const Word> words = get_state_words(state.get_old_elements());
  RowRing ring;
  const TaskExecutor executor(context);
  bool is_stable = true;
  double cost = 0;
  for (int64_t index = 0; index < planned_count && is_stable && progress.has_more_rounds(forecast) && cost < max_cost;
       ++index) {
    const StateView old_state(input.cells, words);
    StateWriter new_state(input.cells,
                          (planned_count - index) % 2 == 1 ? state_words : align_to_cache_line(spare_words));
    const RoundPlan plan = progress.plan_next_round(forecast, rain);
    PatchRound round{kDefaultKernels, input, plan, old_state, {}, new_state, {}, executor};
    round.is_first_of_task = index == 0;
    round.is_last_of_task = index + 1 == planned_count;
    const RoundResult result =
        run_round(context, round, progress.plan_saved_part(forecast, rain, plan), items, 0, series, ring);
    words = new_state.get_words();
    is_stable = progress.record_round(forecast, plan.get_whole_window(), result.report);
    job.update_counts.add_counts(result.update_counts);
    job.round_cost = static_cast<double>(result.update_counts.computed) + kRowCost * input.cells.rows.get_length();
    cost += job.round_cost;
  }
  if (words.data() != state_words.data()) {
    std::copy(words.begin(), words.end(), state_words.begin());
  }
  state.truncate_elements(item_words.size() - state_words.size() + words.size());

  report_progress(context, forecast, job);
  if (is_stable && progress.has_more_rounds(forecast)) {
    context.send(get_member_slot(context, items, task_index + 1), job);
  } else {
    end_attempt(context, forecast, items, job, !is_stable);
  }
}

}  // namespace flood
