#pragma once

#include "monitor/status_report.h"

namespace neap {

/// Returns `report` in the Prometheus text format.
std::string format_metrics(const StatusReport& report);

}  // namespace neap
