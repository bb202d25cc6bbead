#pragma once

#include "scheduler/engine.h"

namespace neap {

/// Sends `report` to the event history, with its times converted from the local clock to that of the history's shard.
void submit_history_report(EventLoop& loop, Engine& engine, catalog::ReportSiteFailure report,
                           std::function<void(const catalog::Reply&)> on_reply);

}  // namespace neap
