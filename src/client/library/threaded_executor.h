#pragma once

#include "platform/real/real_event_loop.h"
#include "task/executor.h"

namespace neap {

/// Runs one task at a time in this process, on a thread for each program, so that `loop` serves timeouts and
/// cancellations meanwhile. A thread cannot be stopped safely: a closed program's running task continues, detached,
/// until it returns or the process exits.
std::unique_ptr<Executor> create_threaded_executor(RealEventLoop& loop);

}  // namespace neap
