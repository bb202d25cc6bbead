// Just-in-time linearization of one register.
//
// The search sweeps over the starts and ends of the operations, and keeps every configuration (the register's value and
// the open operations that have taken effect) that explains the history so far. Operations take effect only when one of
// them ends. Unique written values keep the set small:
//   - a read takes effect as soon as the register has its value;
//   - a value is not overwritten while an operation that observes it has yet to start;
//   - an open write whose readers have all started is hidden just before another write;
//   - of two open operations with the same condition and effect, the one that ends first takes effect first;
//   - writes of unknown outcome that nothing observes are interchangeable, and so are such deletes: they are counted.
#include <algorithm>
#include <map>
#include <set>
#include <stdexcept>

#include "history/history.h"

namespace neap::history {
namespace {

using Kind = Operation::Kind;
using Outcome = Operation::Outcome;

/// An index into the observed values, or one of the constants.
using ValueId = int32_t;
constexpr ValueId kAbsent = -1;
constexpr ValueId kUnobserved = -2;
constexpr ValueId kAnyPresent = -3;
constexpr ValueId kAny = -4;

struct Step {
  const Operation* operation = nullptr;
  int64_t end = 0;
  ValueId required = kAny;
  std::optional<ValueId> written;

  bool is_blind() const { return required == kAny || required == kAnyPresent; }
  bool accepts_value(ValueId value) const {
    return required == kAny || required == value || (required == kAnyPresent && value != kAbsent);
  }
};

struct Observers {
  const Operation* last_started = nullptr;
  int64_t first_end = INT64_MAX;
  bool are_all_reads = true;
};

struct Configuration {
  ValueId value = kAbsent;
  std::set<size_t> applied_steps;
  /// Hidden writes that may take effect later instead, to create the item after a delete.
  std::set<size_t> hidden_steps;
  size_t unknown_write_count = 0;
  size_t unknown_delete_count = 0;

  auto operator<=>(const Configuration&) const = default;
};

class RegisterChecker {
 public:
  explicit RegisterChecker(const std::vector<const Operation*>& operations) {
    for (const Operation* operation : operations) {
      if (operation->outcome == Outcome::kOk) {
        steps_.push_back({operation, operation->end, record_observation(*operation)});
      } else if (operation->outcome == Outcome::kUnknown && operation->kind != Kind::kRead) {
        steps_.push_back({operation, INT64_MAX});
      }
    }
    for (Step& step : steps_) {
      assign_written_value(step);
    }
    std::ranges::stable_sort(steps_, {}, &Step::end);
  }

  std::optional<std::string> find_violation() {
    // At equal times starts come first, so the operations count as concurrent.
    std::vector<std::tuple<int64_t, bool, size_t>> events;
    for (size_t index = 0; index < steps_.size(); ++index) {
      events.emplace_back(steps_[index].operation->start, false, index);
      if (steps_[index].end != INT64_MAX) {
        events.emplace_back(steps_[index].end, true, index);
      }
    }
    std::ranges::sort(events);
    for (const auto& [time, is_end, index] : events) {
      now_ = time;
      if (steps_[index].end == INT64_MAX) {
        ++(steps_[index].written == kAbsent ? unknown_delete_count_ : unknown_write_count_);
      } else if (!is_end) {
        open_steps_.insert(index);
      } else if (!end_step(index)) {
        return describe_violation(index);
      }
    }
    return std::nullopt;
  }

 private:
  /// Returns the value that `operation` requires.
  ValueId record_observation(const Operation& operation) {
    if (operation.kind != Kind::kRead && !operation.previous) {
      return operation.existed ? (*operation.existed ? kAnyPresent : kAbsent) : kAny;
    }
    const Value& value = operation.kind == Kind::kRead ? operation.value : *operation.previous;
    if (!value) {
      return kAbsent;
    }
    const auto [entry, is_new] = value_ids_.try_emplace(*value, observers_.size());
    Observers& observers = is_new ? observers_.emplace_back() : observers_[entry->second];
    if (is_new || operation.start > observers.last_started->start) {
      observers.last_started = &operation;
    }
    observers.first_end = std::min(observers.first_end, operation.end);
    observers.are_all_reads &= operation.kind == Kind::kRead;
    return entry->second;
  }

  void assign_written_value(Step& step) const {
    const Operation& operation = *step.operation;
    if (operation.kind == Kind::kDelete) {
      step.written = kAbsent;
    } else if (operation.kind == Kind::kWrite) {
      const auto entry = value_ids_.find(*operation.value);
      step.written = entry == value_ids_.end() ? kUnobserved : entry->second;
      if (operation.outcome == Outcome::kUnknown && entry != value_ids_.end()) {
        step.end = std::max(operation.start, observers_[entry->second].first_end);
      }
    }
  }

  bool has_future_observer(ValueId value) const { return value >= 0 && observers_[value].last_started->start > now_; }

  void set_value(Configuration& configuration, ValueId value) const {
    configuration.value = value;
    for (const size_t index : open_steps_) {
      if (!steps_[index].written && steps_[index].required == value) {
        configuration.applied_steps.insert(index);
      }
    }
  }

  bool can_hide_step(const Step& step, ValueId value) const {
    return step.is_blind() && step.accepts_value(value) &&
           (step.written == kUnobserved ||
            (step.written >= 0 && !has_future_observer(*step.written) && observers_[*step.written].are_all_reads));
  }

  Configuration apply_step(Configuration configuration, size_t index) const {
    configuration.applied_steps.insert(index);
    configuration.hidden_steps.erase(index);
    const ValueId replaced_value = configuration.value;
    for (const size_t other_index : open_steps_) {
      const Step& other = steps_[other_index];
      if (steps_[index].is_blind() && can_hide_step(other, replaced_value) &&
          !configuration.applied_steps.contains(other_index)) {
        (other.required == kAny ? configuration.hidden_steps : configuration.applied_steps).insert(other_index);
        set_value(configuration, *other.written);
      }
    }
    set_value(configuration, *steps_[index].written);
    return configuration;
  }

  void append_successors(const Configuration& configuration, std::vector<Configuration>& successors) const {
    std::set<std::pair<ValueId, std::optional<ValueId>>> transitions;
    for (const size_t index : open_steps_) {
      const Step& step = steps_[index];
      const bool has_ended_reader = step.written >= 0 && observers_[*step.written].first_end < now_;
      if (configuration.applied_steps.contains(index) || has_ended_reader ||
          !transitions.emplace(step.required, step.written).second) {
        continue;
      }
      Configuration successor = configuration;
      if (!step.accepts_value(successor.value)) {
        if (step.required == kAbsent && successor.unknown_delete_count++ < unknown_delete_count_) {
          set_value(successor, kAbsent);
        } else if (step.required == kAnyPresent && successor.unknown_write_count++ < unknown_write_count_) {
          set_value(successor, kUnobserved);
        } else {
          continue;
        }
      }
      successors.push_back(step.written ? apply_step(std::move(successor), index) : std::move(successor));
    }
  }

  /// Returns whether `other` explains every continuation of the history that `configuration` does.
  bool is_subsumed(const Configuration& configuration, const Configuration& other) const {
    return configuration.value == other.value && configuration.unknown_write_count >= other.unknown_write_count &&
           configuration.unknown_delete_count >= other.unknown_delete_count &&
           std::ranges::includes(other.hidden_steps, configuration.hidden_steps) &&
           std::ranges::all_of(open_steps_, [&](size_t index) {
             const Step& step = steps_[index];
             if (configuration.applied_steps.contains(index)) {
               return other.applied_steps.contains(index) || other.hidden_steps.contains(index);
             }
             const bool enables_nothing =
                 !step.written || (step.written == kUnobserved && step.required == kAnyPresent);
             return enables_nothing || !other.applied_steps.contains(index);
           });
  }

  /// Returns false, and changes nothing, if the step can take effect in no configuration.
  bool end_step(size_t index) {
    std::vector<Configuration> stack = configurations_;
    for (Configuration& configuration : stack) {
      set_value(configuration, configuration.value);
    }
    std::set<Configuration> visited;
    std::set<Configuration> results;
    while (!stack.empty()) {
      Configuration configuration = std::move(stack.back());
      stack.pop_back();
      if (!visited.insert(configuration).second) {
        continue;
      }
      const bool is_unsettled = !configuration.applied_steps.contains(index) ||
                                std::ranges::any_of(configuration.hidden_steps, [&](size_t hidden) {
                                  return steps_[hidden].written == steps_[index].required;
                                });
      if (is_unsettled && !has_future_observer(configuration.value)) {
        append_successors(configuration, stack);
      }
      if (configuration.applied_steps.erase(index) + configuration.hidden_steps.erase(index) > 0) {
        results.insert(std::move(configuration));
      }
    }
    if (results.empty()) {
      return false;
    }
    open_steps_.erase(index);
    configurations_.clear();
    for (const Configuration& result : results) {
      if (std::ranges::none_of(configurations_, [&](const Configuration& kept) { return is_subsumed(result, kept); })) {
        std::erase_if(configurations_, [&](const Configuration& kept) { return is_subsumed(kept, result); });
        configurations_.push_back(result);
      }
    }
    return true;
  }

  std::string describe_violation(size_t index) const {
    std::string text = "no linearization explains " + format_operation(*steps_[index].operation);
    std::set<ValueId> values{steps_[index].required};
    for (const Configuration& configuration : configurations_) {
      if (values.insert(configuration.value).second && has_future_observer(configuration.value)) {
        text += "\n  later:      " + format_operation(*observers_[configuration.value].last_started);
      }
    }
    for (size_t other = 0; other < steps_.size(); ++other) {
      if (steps_[other].written >= 0 && values.contains(*steps_[other].written)) {
        text += "\n  written by: " + format_operation(*steps_[other].operation);
      } else if (other != index && open_steps_.contains(other)) {
        text += "\n  concurrent: " + format_operation(*steps_[other].operation);
      }
    }
    return text;
  }

  std::vector<Step> steps_;
  std::map<std::string_view, ValueId> value_ids_;
  std::vector<Observers> observers_;

  int64_t now_ = 0;
  std::set<size_t> open_steps_;
  size_t unknown_write_count_ = 0;
  size_t unknown_delete_count_ = 0;
  std::vector<Configuration> configurations_{1};
};

}  // namespace

std::vector<std::string> find_violations(std::span<const Operation> operations) {
  std::map<std::string_view, std::vector<const Operation*>> operations_by_key;
  std::set<std::pair<std::string_view, std::string_view>> writes;
  for (const Operation& operation : operations) {
    if (operation.end < operation.start) {
      throw std::invalid_argument("end precedes start in " + format_operation(operation));
    }
    if (operation.kind == Kind::kWrite &&
        !(operation.value && writes.emplace(operation.key, *operation.value).second)) {
      throw std::invalid_argument("the written value is not unique in " + format_operation(operation));
    }
    operations_by_key[operation.key].push_back(&operation);
  }
  std::vector<std::string> violations;
  for (const auto& [key, key_operations] : operations_by_key) {
    if (auto violation = RegisterChecker(key_operations).find_violation()) {
      violations.push_back(*std::move(violation));
    }
  }
  return violations;
}

}  // namespace neap::history
