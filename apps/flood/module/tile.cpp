// The tasks that compute rounds. Their buffers cause no page faults, because a worker's heap keeps freed memory.
#include <algorithm>

#include "module/tile_tokens.h"

namespace flood {
namespace {

/// What a round costs for each row, even if it is dry, in cell updates.
constexpr double kRowCost = 100;
constexpr size_t kMaxNeighbourCount = 8;

class TaskExecutor final : public RoundExecutor {
 public:
  /// `is_last_round` tells that the task makes no further use of the states of the round.
  TaskExecutor(neap::Context& context, bool is_last_round) : context_(context), is_last_round_(is_last_round) {}

  void run_ranges_in_parallel(size_t part_count, size_t min_range_length,
                              const RangeFunction& run_range) const override {
    context_.run_ranges_in_parallel(part_count, min_range_length, [&](neap::PartRange& range) {
      run_range(range.get_part(), [&range] { return range.claim_next_part(); });
    });
  }

  void release_bytes(const void* begin, const void* end) const override {
    if (is_last_round_) {
      context_.release_elements(std::span(static_cast<const std::byte*>(begin), static_cast<const std::byte*>(end)));
    }
  }

 private:
  neap::Context& context_;
  bool is_last_round_;
};

RoundResult run_round(neap::Context& context, PatchRound round, const std::optional<RoundPlan>& saved_part,
                      const MemberItems& items, TileIndex tile, const neap::Accumulate<int64_t>& series,
                      RowRing& ring) {
  context.set_anchor_progress(round.plan.window.end_s / items.duration_s);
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

void advance_tile(neap::Context& context, const MemberItems& items, TileIndex tile, uint64_t round,
                  neap::Rewrite<Word> state, neap::Read<std::byte> tile_input, neap::Accumulate<int64_t> series,
                  const TileOrder& order, HaloHistory history, neap::Tokens<PackedHalo> packed_halos) {
  if (!order.plan) {
    return finish_round(context, items, tile, round, order, packed_halos.size(), {});
  }
  const Tiling& tiling = items.tiling;
  const auto input = neap::decode_value<PatchInput>(tile_input);
  // With one size for all tiles, the worker reuses the same buffers.
  const std::span<Word> item_words = state.allocate_uninitialized_elements(get_item_capacity(tiling));
  std::vector<PackedHalo> decoded_halos(packed_halos.size());
  std::ranges::copy(packed_halos, decoded_halos.begin());
  const TaskExecutor executor(context, true);
  const auto [halos, state_words] = unpack_halos(decoded_halos, state.get_old_elements(), item_words, executor);
  std::array<SentHalo, kMaxNeighbourCount> halo_buffers;
  const std::span<SentHalo> sent_halos = std::span(halo_buffers).first(order.halo_receivers.size());
  for (auto sent = sent_halos.begin(); const TileIndex receiver : order.halo_receivers) {
    sent++->assign_box(intersect(input.cells, tiling.get_cells_with_halo(receiver)));
  }
  const StateView old_state(input.cells, get_state_words(state.get_old_elements()));
  StateWriter new_state(input.cells, state_words);
  RowRing ring;
  const RoundResult result =
      run_round(context, {kDefaultKernels, input, *order.plan, old_state, halos, new_state, sent_halos, executor},
                order.saved_part, items, tile, series, ring);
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
    send_halo(context, items, tile, receiver, round, *packed++);
  }
  finish_round(context, items, tile, round, order, packed_halos.size(), {result.report, result.update_counts});
}

void advance_member(neap::Context& context, const MemberItems& items, uint64_t task_index, neap::Rewrite<Word> state,
                    neap::Read<std::byte> tile_input, neap::Accumulate<int64_t> series,
                    neap::Read<std::byte> forecast_input, neap::Read<RainSample> rain, MemberJob job) {
  const Forecast forecast = neap::decode_value<ForecastInput>(forecast_input).forecast;
  const auto input = neap::decode_value<PatchInput>(tile_input);
  const size_t capacity = get_state_capacity(input.cells);
  MemberProgress& progress = job.progress;
  // The rounds write to the item and to `spare_words` in turn.
  ScratchVector<Word> spare_words;
  const std::span<Word> item_words = state.allocate_uninitialized_elements(get_item_capacity(items.tiling));
  const std::span<Word> state_words = unpack_halos({}, {}, item_words).state_words;
  std::span<const Word> words = get_state_words(state.get_old_elements());
  RowRing ring;
  const TaskExecutor executor(context, false);
  bool is_stable = true;
  double cost = 0;
  double round_cost = 0;
  do {
    const bool is_in_item = words.data() == state_words.data();
    if (is_in_item) {
      spare_words.resize(capacity);
    }
    StateWriter new_state(input.cells, is_in_item ? spare_words : state_words);
    const RoundPlan plan = progress.plan_next_round(forecast, rain);
    const RoundResult result =
        run_round(context, {kDefaultKernels, input, plan, {input.cells, words}, {}, new_state, {}, executor},
                  progress.plan_saved_part(forecast, rain, plan), items, 0, series, ring);
    words = new_state.get_words();
    is_stable = progress.record_round(forecast, plan.get_whole_window(), result.report);
    job.update_counts.add_counts(result.update_counts);
    round_cost = static_cast<double>(result.update_counts.computed) + kRowCost * input.cells.rows.get_length();
    cost += round_cost;
  } while (is_stable && progress.has_more_rounds(forecast) && cost + round_cost / 2 < items.tiling.task_update_count);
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
