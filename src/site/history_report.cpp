#include "site/history_report.h"

namespace neap {
namespace {

/// A slower reply has probably waited for an outage, and says little about the shard's clock.
constexpr int64_t kMaxRoundTripMs = 2000;
constexpr int kMaxClockReadCount = 2;

void read_clock_and_submit(EventLoop& loop, Engine& engine, catalog::ReportSiteFailure report,
                           std::function<void(const catalog::Reply&)> on_reply, int read_count) {
  const catalog::GetHistory request{report.catalog_shard, INT64_MAX};
  engine.submit_request(request, [&loop, &engine, report = std::move(report), on_reply = std::move(on_reply),
                                  read_count, start_time = loop.get_time()](const catalog::Reply& reply) mutable {
    const auto* history = std::get_if<catalog::History>(&reply);
    if (history == nullptr) {
      return on_reply(reply);
    }
    const int64_t round_trip_ms = (loop.get_time() - start_time) / std::chrono::milliseconds(1) + 1;
    if (round_trip_ms > kMaxRoundTripMs && read_count < kMaxClockReadCount) {
      return read_clock_and_submit(loop, engine, std::move(report), std::move(on_reply), read_count + 1);
    }
    // The smallest offset that explains the reply, which is 0 for equal clocks.
    const int64_t unix_ms = loop.get_unix_time_ms();
    const int64_t offset_ms = history->unix_ms - std::clamp(history->unix_ms, unix_ms - round_trip_ms, unix_ms);
    report.unix_ms += offset_ms;
    report.leave_start_unix_ms += report.leave_start_unix_ms != 0 ? offset_ms : 0;
    engine.submit_request(std::move(report), std::move(on_reply));
  });
}

}  // namespace

void submit_history_report(EventLoop& loop, Engine& engine, catalog::ReportSiteFailure report,
                           std::function<void(const catalog::Reply&)> on_reply) {
  read_clock_and_submit(loop, engine, std::move(report), std::move(on_reply), 1);
}

}  // namespace neap
