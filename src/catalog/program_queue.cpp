#include "catalog/program_queue.h"

#include <fmt/core.h>

#include "base/assert.h"
#include "membership/working_sites.h"
#include "parameters/program_queue.h"

namespace neap {
namespace {

constexpr Duration kPollInterval = std::chrono::seconds(1);

}  // namespace

std::string_view get_project_name(std::string_view program_name) {
  const size_t slash_index = program_name.rfind('/');
  return slash_index == std::string_view::npos ? "" : program_name.substr(0, slash_index);
}

ProgramQueue::Entry::Entry(ProgramQueue& queue, Member& member, const ProgramRecord& record, bool is_queued)
    : queue_(queue),
      member_(member),
      project_name_(get_project_name(record.spec.name)),
      rank_(record.spec.deadline_unix_ms == 0 ? INT64_MAX : record.spec.deadline_unix_ms, record.submit_unix_ms,
            record.id),
      is_queued_(is_queued) {
  Project& project =
      queue.projects_.try_emplace(project_name_, Project{.admission_time = queue.loop_.get_time()}).first->second;
  const bool is_new = (is_queued ? project.queued : project.running).emplace(rank_, this).second;
  NEAP_ASSERT(is_new);
  queue.queued_count_ += is_queued ? 1 : 0;
}

ProgramQueue::Entry::~Entry() {
  Project& project = queue_.projects_.at(project_name_);
  queue_.queued_count_ -= project.queued.erase(rank_);
  project.running.erase(rank_);
  if (project.queued.empty() && project.running.empty()) {
    queue_.projects_.erase(project_name_);
  }
  schedule_admission();
}

void ProgramQueue::Entry::schedule_admission() const { queue_.schedule_admission({}); }

std::string ProgramQueue::Entry::describe_wait() const {
  if (!is_queued_ || queue_.count_slots() == 0 || !member_.may_start()) {
    return "";
  }
  const Project& project = queue_.projects_.at(project_name_);
  return fmt::format(
      "the program is queued because the pool is busy; its catalog shard has {} running programs of the same project, "
      "and {} queued ones ahead of it",
      project.running.size(), std::distance(project.queued.begin(), project.queued.find(rank_)));
}

size_t ProgramQueue::count_slots() {
  const View& view = membership_.get_view();
  if (std::exchange(counted_view_number_, view.number) != view.number) {
    double worker_count = 0;
    for (const SiteId site : list_working_sites(view)) {
      worker_count += view.sites.at(site).worker_count;
    }
    slot_count_ =
        static_cast<size_t>(std::ceil(parameters::program_slots_per_worker * worker_count / kCatalogShardCount));
  }
  return slot_count_;
}

bool ProgramQueue::is_due(const Project& project, const Entry& entry) {
  if (project.queued.size() + project.running.size() <= parameters::max_unqueued_program_count ||
      loop_.get_time() - project.admission_time >= parameters::max_admission_interval * std::ssize(project.running)) {
    return true;
  }
  size_t held_count = 0;
  for (const auto& [rank, other] : project.running) {
    if (std::get<0>(rank) > std::get<0>(entry.rank_)) {
      break;
    }
    held_count += other->member_.holds_slot() ? 1 : 0;
    if (held_count == count_slots()) {
      return false;
    }
  }
  return true;
}

void ProgramQueue::admit_programs(const std::string& project_name) {
  // start_runs() may end the program, and with it the project.
  while (projects_.contains(project_name) && count_slots() > 0) {
    Project& project = projects_.at(project_name);
    const auto first =
        std::ranges::find_if(project.queued, [](const auto& entry) { return entry.second->member_.may_start(); });
    if (first == project.queued.end() || !is_due(project, *first->second)) {
      break;
    }
    Entry& entry = *first->second;
    project.running.insert(project.queued.extract(first));
    project.admission_time = loop_.get_time();
    entry.is_queued_ = false;
    --queued_count_;
    entry.member_.start_runs();
  }
  schedule_admission(kPollInterval);
}

void ProgramQueue::schedule_admission(Duration delay) {
  if (queued_count_ == 0 || (timer_.is_pending() && timer_time_ <= loop_.get_time() + delay)) {
    return;
  }
  timer_time_ = loop_.get_time() + delay;
  timer_.start(delay, [this] {
    for (auto next = projects_.begin(); next != projects_.end();) {
      const std::string project_name = next->first;
      admit_programs(project_name);
      next = projects_.upper_bound(project_name);
    }
  });
}

}  // namespace neap
