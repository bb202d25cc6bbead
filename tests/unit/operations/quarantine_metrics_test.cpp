#include <gmock/gmock.h>

#include "monitor/metrics.h"

namespace neap {
namespace {

using testing::HasSubstr;

TEST(QuarantineMetrics, NameTheSiteAndOmitItsCores) {
  StatusReport report;
  report.status.sites = {{.address = "a:1", .worker_count = 2},
                         {.address = "b:1", .worker_count = 4, .wrong_result_count = 3, .is_quarantined = true}};
  const std::string metrics = format_metrics(report);
  EXPECT_THAT(metrics, HasSubstr("neap_site_quarantined{site=\"a:1\"} 0\nneap_site_quarantined{site=\"b:1\"} 1\n"));
  EXPECT_THAT(metrics, HasSubstr("neap_site_wrong_results{site=\"b:1\"} 3\n"));
  EXPECT_THAT(metrics, HasSubstr("\nneap_cores 2\n"));
}

}  // namespace
}  // namespace neap
