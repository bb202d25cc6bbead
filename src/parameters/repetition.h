// Parameters of the repetitions of tasks: backups, audits and retries.
#pragma once

#include "parameters/parameter.h"

namespace neap::parameters {

/// From this age on, a backup's repetition precedes the site's own tasks. Younger ones only fill their waits.
NEAP_PARAMETER(Duration, urgent_backup_age, 250ms, 10ms, 1s);
/// A replay that has had too few workers for this long moves to another site.
NEAP_PARAMETER(Duration, replay_starvation_time, 400ms, 4ms, 10s);
/// The body of a moving anchor is precopied if its task takes at most this part of the time up to which it is logged
/// (SiteLimits::flush_run_time_per_byte). The default is about the time of the body on an office link. 0 turns it off.
NEAP_PARAMETER(double, max_precopy_run_time_fraction, 0.1, 0, 1);
/// A site sends at most this many precopied bodies at once. Further ones would only lengthen each one's catch-up.
NEAP_PARAMETER(size_t, max_precopy_count, 2, 1, 8);
/// Bounds the audits that a site holds for others.
NEAP_PARAMETER(size_t, max_queued_audit_count, 256, 16, 1024);
/// An audit waits at most this long for an idle worker.
NEAP_PARAMETER(Duration, max_audit_delay, 1s, 10ms, 2s);
/// Bounds the inputs that samples send for each second of audited run time: 100 KB a core-second at a fraction of 1%.
NEAP_PARAMETER(double, audit_budget_bytes_per_s, 10e6, 1e5, 1e8);
/// Bounds the run time of the samples that wait for a flush, and so the burst of audits that follows it.
NEAP_PARAMETER(Duration, max_audit_debt, 2s, 2s, 8s);
/// Only the first choice may accept the audit of a long task for at least this long.
NEAP_PARAMETER(Duration, audit_offer_interval, 50ms, 10ms, 200ms);
/// A run that another one verifies draws this share of the usual samples. They only find slow and faulty sites.
NEAP_PARAMETER(double, verified_sample_share, 0.125, 0.01, 1);
/// A site may be slow for as long as it has worked well before, up to this time. Another process of its owner often
/// ends sooner than the site's frames could move away and back.
NEAP_PARAMETER(Duration, max_tolerated_slowness, 3s, 100ms, 6s);
/// A backup compares its speed with a primary's each time that it has repeated this much of the primary's run time.
NEAP_PARAMETER(Duration, speed_comparison_time, 8s, 100ms, 60s);
/// A failed or overdue task is offered to this many sites at once.
NEAP_PARAMETER(size_t, retry_offer_count, 3, 1, 6);
/// A site starts no further task while this many for each worker have no local run.
NEAP_PARAMETER(size_t, max_remote_task_count_per_worker, 4, 1, 16);
/// A task is overdue at this multiple of its run time here. An idle worker loses nothing by a needless run.
NEAP_PARAMETER(double, idle_overdue_factor, 1.1, 1.05, 3);
/// The same for a busy site, whose own tasks then wait.
NEAP_PARAMETER(double, busy_overdue_factor, 3, 3, 12);

}  // namespace neap::parameters
