#include "placement/refinement.h"

#include <algorithm>
#include <cmath>
#include <optional>

namespace neap::placement {
namespace {

constexpr size_t kMaxMoveCountPerSite = 3;
/// An anchor with under this fraction of its part's mean work is not worth a move.
constexpr double kMinWorkRatio = 0.125;

class Refinement {
 public:
  Refinement(const CostModel& model, std::span<const uint32_t> sites, Assignment& assignment)
      : model_(model), sites_(sites), assignment_(assignment) {
    for (uint32_t anchor = 0; anchor < assignment.size(); ++anchor) {
      members_[assignment[anchor]].push_back(anchor);
    }
  }

  void vacate_other_sites(double balanced_time_s) {
    for (uint32_t sender = 0; sender < parts_.size(); ++sender) {
      while (!members_[sender].empty() && std::ranges::count(sites_, sender) == 0) {
        const uint32_t anchor = members_[sender].back();
        const uint32_t receiver = std::ranges::min(sites_, {}, [&](uint32_t site) {
          const Move move = make_move(anchor, sender, site);
          return std::max(model_.compute_finish_time_s(site, move.receiver_part, part_count_) / balanced_time_s, 1.0) +
                 move.price;
        });
        apply_move(sender, make_move(anchor, sender, receiver));
      }
    }
  }

  void move_anchors(double balanced_time_s) {
    std::vector<std::pair<uint32_t, uint32_t>> unpaid_moves;  // Each anchor with its previous site.
    double move_price = 0;
    double best_price = std::log(get_finish_time_s(find_last_site()));
    for (size_t count = 0; count < kMaxMoveCountPerSite * sites_.size(); ++count) {
      const uint32_t sender = find_last_site();
      const std::optional<Move> move = find_best_move(sender, balanced_time_s);
      if (!move) {
        break;
      }
      apply_move(sender, *move);
      unpaid_moves.emplace_back(move->anchor, sender);
      move_price += move->price;
      if (const double price = std::log(get_finish_time_s(find_last_site())) + move_price; price < best_price) {
        best_price = price;
        unpaid_moves.clear();
      }
    }
    for (; !unpaid_moves.empty(); unpaid_moves.pop_back()) {
      assignment_[unpaid_moves.back().first] = unpaid_moves.back().second;
    }
  }

 private:
  struct Move {
    uint32_t anchor = 0;
    uint32_t receiver = 0;
    Part sender_part;  ///< With its old span.
    Part receiver_part;
    double price = 0;  ///< Of the transfer and the change in cut edges.
  };

  double get_finish_time_s(uint32_t site) const {
    return model_.compute_finish_time_s(site, parts_[site], part_count_);
  }

  uint32_t find_last_site() const {
    return std::ranges::max(sites_, {}, [this](uint32_t site) { return get_finish_time_s(site); });
  }

  Move make_move(uint32_t index, uint32_t sender, uint32_t receiver) const {
    const Anchor& anchor = anchors_[index];
    Move move{index, receiver, parts_[sender], parts_[receiver]};
    for (auto [site, part, sign] : {std::tuple(sender, &move.sender_part, -1), {receiver, &move.receiver_part, 1}}) {
      part->anchor_count += sign;
      part->work_s += sign * anchor.work_s;
      part->span_s = std::max(part->span_s, anchor.span_s);
      move.price -= site == anchor.site ? sign * model_.compute_transfer_price(anchor, sites_.size()) : 0;
      for (const Edge& edge : anchor.edges) {
        const double change = assignment_[edge.anchor] == site ? -sign : sign;
        part->cut_edge_count += change;
        part->cut_bytes += change * edge.byte_count;
        move.price += change * model_.compute_edge_price(edge) / 2;
      }
    }
    return move;
  }

  std::optional<Move> find_best_move(uint32_t sender, double balanced_time_s) const {
    const double old_time_s = get_finish_time_s(sender);
    // Below this, another site is likely to be the last, so only the price counts.
    const double sufficient_time_s = (old_time_s + balanced_time_s) / 2;
    std::optional<Move> best_move;
    double best_price = INFINITY;
    for (const uint32_t anchor : members_[sender]) {
      if (anchors_[anchor].work_s * parts_[sender].anchor_count < kMinWorkRatio * parts_[sender].work_s) {
        continue;
      }
      for (const uint32_t receiver : sites_) {
        if (receiver == sender) {
          continue;
        }
        const Move move = make_move(anchor, sender, receiver);
        const double sender_time_s = model_.compute_finish_time_s(sender, move.sender_part, part_count_);
        const double receiver_time_s = model_.compute_finish_time_s(receiver, move.receiver_part, part_count_);
        const double price = std::max({sender_time_s, receiver_time_s, sufficient_time_s}) / old_time_s + move.price;
        if (sender_time_s <= old_time_s && receiver_time_s < old_time_s && price < best_price) {
          best_price = price;
          best_move = move;
        }
      }
    }
    return best_move;
  }

  void apply_move(uint32_t sender, const Move& move) {
    assignment_[move.anchor] = move.receiver;
    members_[move.receiver].push_back(move.anchor);
    std::erase(members_[sender], move.anchor);
    parts_[move.receiver] = move.receiver_part;
    parts_[sender] = move.sender_part;
    parts_[sender].span_s = 0;
    for (const uint32_t anchor : members_[sender]) {
      parts_[sender].span_s = std::max(parts_[sender].span_s, anchors_[anchor].span_s);
    }
  }

  const CostModel& model_;
  const std::vector<Anchor>& anchors_ = model_.get_snapshot().anchors;
  std::span<const uint32_t> sites_;
  Assignment& assignment_;
  std::vector<Part> parts_ = model_.list_parts(assignment_);
  size_t part_count_ = sites_.size();
  std::vector<std::vector<uint32_t>> members_{parts_.size()};
};

}  // namespace

void refine_assignment(const CostModel& model, std::span<const uint32_t> sites, double balanced_time_s,
                       Assignment& assignment) {
  Refinement refinement(model, sites, assignment);
  refinement.vacate_other_sites(balanced_time_s);
  refinement.move_anchors(balanced_time_s);
}

}  // namespace neap::placement
