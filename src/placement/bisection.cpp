#include "placement/bisection.h"

#include <absl/container/btree_set.h>

#include <algorithm>
#include <cmath>

#include "base/assert.h"

namespace neap::placement {
namespace {

/// A pass ends after this many moves that have crossed the target without lowering the price.
constexpr size_t kMaxFutileMoveCount = 24;
constexpr int kMaxPassCount = 3;
constexpr double kMaxWorkRatio = 1e4;
/// Gains are rounded to this, so that those that differ only by rounding errors are ordered by contact.
constexpr double kPriceResolution = 1e-10;

class Bisection {
 public:
  Bisection(const BisectionGraph& graph, std::vector<uint8_t>& sides) : graph_(graph), sides_(sides) {
    NEAP_ASSERT(sides.size() == graph.vertices.size());
    for (uint32_t index = 0; index < sides.size(); ++index) {
      const BisectionGraph::Vertex& vertex = graph.vertices[index];
      mean_work_s_ += vertex.work_s / static_cast<double>(sides.size());
      excess_s_ += sides[index] * vertex.work_s;
      linear_price_ += sides[index] * vertex.transfer_price;
      for (const auto& link : vertex.links) {
        linear_price_ += sides[index] > sides[link.vertex] ? link.price : 0;
      }
    }
  }

  double get_price() const {
    return linear_price_ +
           std::max(std::abs(excess_s_) - graph_.tolerance_s, 0.0) * graph_.excess_prices[get_heavier_side()];
  }

  /// Moves each vertex at most once, and returns whether the price fell.
  bool run_pass() {
    fill_queues();
    std::vector<uint32_t> moves;
    size_t best_move_count = 0;
    double best_price = get_price();
    for (size_t futile_count = 0; futile_count < kMaxFutileMoveCount && !queues_[get_heavier_side()].empty();) {
      const size_t side = get_heavier_side();
      const uint32_t index = queues_[side].begin()->index;
      queues_[side].erase(queues_[side].begin());
      move_vertex(moves.emplace_back(index));
      update_neighbours(index, moves.size());
      futile_count += side != get_heavier_side() ? 1 : 0;
      if (get_price() < best_price - kPriceResolution) {
        best_price = get_price();
        best_move_count = moves.size();
        futile_count = 0;
      }
    }
    for (; moves.size() > best_move_count; moves.pop_back()) {
      move_vertex(moves.back());
    }
    return best_move_count > 0;
  }

 private:
  /// The least moves first.
  struct Candidate {
    int64_t price_change = 0;
    size_t contact_time = SIZE_MAX;  ///< Of the first move of a neighbour. Breadth-first order keeps a region compact.
    uint32_t rank = 0;               ///< With no links, side 0 keeps the lower indexes.
    uint32_t index = 0;

    auto operator<=>(const Candidate&) const = default;
  };

  size_t get_heavier_side() const { return excess_s_ > 0 ? 1 : 0; }

  double compute_price_change(uint32_t index) const {
    const BisectionGraph::Vertex& vertex = graph_.vertices[index];
    double change = sides_[index] == 0 ? vertex.transfer_price : -vertex.transfer_price;
    for (const auto& link : vertex.links) {
      change += sides_[link.vertex] == sides_[index] ? link.price : -link.price;
    }
    return change;
  }

  void enqueue_vertex(uint32_t index) {
    // With no links to keep together, the best vertex is the one that moves the most work for its price.
    const BisectionGraph::Vertex& vertex = graph_.vertices[index];
    const double factor = vertex.links.empty() ? std::min(mean_work_s_ / vertex.work_s, kMaxWorkRatio) : 1;
    candidates_[index].price_change = std::llround(factor * compute_price_change(index) / kPriceResolution);
    queues_[sides_[index]].insert(candidates_[index]);
  }

  void fill_queues() {
    queues_ = {};
    candidates_.resize(sides_.size());
    for (uint32_t index = 0; index < sides_.size(); ++index) {
      candidates_[index] = {.rank = sides_[index] == 0 ? ~index : index, .index = index};
      enqueue_vertex(index);
    }
  }

  void move_vertex(uint32_t index) {
    linear_price_ += compute_price_change(index);
    excess_s_ += (sides_[index] == 0 ? 1 : -1) * graph_.vertices[index].work_s;
    sides_[index] ^= 1U;
  }

  void update_neighbours(uint32_t index, size_t time) {
    for (const auto& link : graph_.vertices[index].links) {
      if (Candidate& candidate = candidates_[link.vertex]; queues_[sides_[link.vertex]].erase(candidate) > 0) {
        candidate.contact_time = std::min(candidate.contact_time, time);
        enqueue_vertex(link.vertex);
      }
    }
  }

  const BisectionGraph& graph_;
  std::vector<uint8_t>& sides_;
  double mean_work_s_ = 0;
  double excess_s_ = -graph_.target_work_s;  ///< Of side 1.
  double linear_price_ = 0;                  ///< Of the cut links and the transfers.
  std::vector<Candidate> candidates_;
  std::array<absl::btree_set<Candidate>, 2> queues_;  ///< The vertices of each side that have not moved in this pass.
};

std::vector<uint32_t> compute_distances(const BisectionGraph& graph, uint32_t source) {
  std::vector<uint32_t> distances(graph.vertices.size(), UINT32_MAX);
  std::vector<uint32_t> order{source};
  distances[source] = 0;
  uint32_t next_source = 0;
  for (size_t position = 0; position < order.size(); ++position) {
    const uint32_t distance = distances[order[position]] + 1;
    const auto visit_vertex = [&](uint32_t index) {
      if (distances[index] == UINT32_MAX) {
        distances[order.emplace_back(index)] = distance;
      }
    };
    for (const auto& link : graph.vertices[order[position]].links) {
      visit_vertex(link.vertex);
    }
    while (position + 1 == order.size() && next_source < distances.size()) {
      visit_vertex(next_source++);
    }
  }
  return distances;
}

}  // namespace

double refine_bisection(const BisectionGraph& graph, std::vector<uint8_t>& sides) {
  Bisection bisection(graph, sides);
  for (int pass = 0; pass < kMaxPassCount && bisection.run_pass(); ++pass) {
  }
  return bisection.get_price();
}

std::vector<uint32_t> compute_peripheral_distances(const BisectionGraph& graph) {
  const std::vector<uint32_t> distances = compute_distances(graph, 0);
  return compute_distances(graph, std::ranges::max_element(distances) - distances.begin());
}

}  // namespace neap::placement
