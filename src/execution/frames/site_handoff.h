#pragma once

#include "execution/attempt_link.h"

namespace neap {

/// If `result` makes a site choice (see task/site_choice.h), sends the chosen frame on, and removes the choice from
/// `result`. The frame stays in `result` if no other site works.
void apply_site_choice(AttemptLink& link, const View& view, const Frame& frame, TaskResult& result);

/// Returns whether `frame`, which may be null, has come from a site choice, and must not go to `thief` now. Otherwise
/// the site that it has left, which is idle, could take it back before any other has started a worker for it.
bool is_kept_from(const Frame* frame, SiteId thief, TimePoint now);

/// Returns whether the task has only passed its work on.
bool is_declined(const TaskResult& result);

}  // namespace neap
