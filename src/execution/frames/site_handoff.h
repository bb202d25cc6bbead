#pragma once

#include "execution/attempt_link.h"
#include "task/site_choice_result.h"

namespace neap {

/// If `result` makes a site choice (see task/site_choice.h), sends the chosen frame on, and removes the choice from
/// `result`. The frame stays in `result` if no other site works.
void apply_site_choice(AttemptLink& link, const View& view, const Frame& frame, TaskResult& result);

/// A frame waits this long for the site that it was passed to, so that runs which end together keep their order in the
/// ring. Otherwise the last frame could be left with only the site that it avoids.
inline constexpr Duration kHandoffWaitTime = std::chrono::milliseconds(500);

/// Returns the site that has passed `frame` on by a site choice, or kNoSite. `frame` may be null.
SiteId find_previous_site(const Frame* frame);

}  // namespace neap
