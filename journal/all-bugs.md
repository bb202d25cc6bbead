# All bugs

Each bug that was listed at 7f9a980, by its area or id, and each that was found later. N1 to N46 came from the journal and the documents,
and T1 to T5 from failing tests. A bug with several parts has a row for each, and bugs with one cause share a file.
The file of a bug that is "fixed, with a stated limit" describes a case that the fix does not cover.

| Source | Bug | State |
|---|---|---|
| Answers | [read-then-assign-loses-update](bug-read-then-assign-loses-update.md) | Fixed |
| Answers | [write-view-inconsistent-fails-program, stale-write-view-fails-program](bug-write-view-inconsistent-fails-program.md) | Fixed |
| Answers | [await-sees-absent-item](bug-await-sees-absent-item.md) | Fixed |
| Answers | [parallel-loop-leaks-global](bug-parallel-loop-leaks-global.md) | Fixed |
| Answers | [kept-initializer-side-effect](bug-kept-initializer-side-effect.md) | Fixed, with a stated limit |
| Answers | [interrupt-during-upload-runs-program](bug-interrupt-during-upload-runs-program.md) | Fixed |
| Answers | [put-from-cin-stores-truncated-value](bug-put-from-cin-stores-truncated-value.md) | Fixed |
| Answers | [get-mixes-values-without-temporary-file](bug-get-mixes-values-without-temporary-file.md) | Fixed |
| Answers | [meta-page-damage-loses-write](bug-meta-page-damage-loses-write.md) | Fixed, with a stated limit |
| Answers | [online-copy-serves-stale-value](bug-online-copy-serves-stale-value.md) | Fixed |
| Answers | [client-fails-over-to-another-cluster](bug-client-fails-over-to-another-cluster.md) | Fixed |
| Answers | [submission-not-found-but-ran](bug-submission-not-found-but-ran.md) | Fixed |
| Answers | [exit-1-after-applied-write](bug-exit-1-after-applied-write.md) | Fixed |
| Answers | [programs-omits-running-program, programs-omits-relocated](bug-programs-omits-running-program.md) | Fixed |
| Answers | [impure-module-blames-sites](bug-impure-module-blames-sites.md) | Fixed |
| Answers | [impure-module-quarantines-sites](bug-impure-module-quarantines-sites.md) | Fixed |
| Answers | [fused-read-write-visible](bug-fused-read-write-visible.md) | Fixed, with a stated limit |
| Answers | [fma-differs-between-variants](bug-fma-differs-between-variants.md) | Fixed |
| Answers | [simd-pragma-differs-between-variants](bug-simd-pragma-differs-between-variants.md) | Fixed |
| Answers | [static-library-escapes-instruction-check](bug-static-library-escapes-instruction-check.md) | Fixed |
| Answers | [reference-field-encodes-nothing](bug-reference-field-encodes-nothing.md) | Fixed |
| Answers | [interrupt-with-piped-stderr-skips-cancel](bug-interrupt-with-piped-stderr-skips-cancel.md) | Fixed |
| Answers | [removed-program-reappears](bug-removed-program-reappears.md) | Fixed |
| Answers | [sealed-absent-item-blocks-put](bug-sealed-absent-item-blocks-put.md) | Fixed |
| Warnings | [netcdf4-zero-read-as-missing](bug-netcdf4-zero-read-as-missing.md) | Fixed |
| Warnings | [inflow-leaks-through-upstream-edge](bug-inflow-leaks-through-upstream-edge.md) | Fixed |
| Warnings | [nodata-seam-drains-river](bug-nodata-seam-drains-river.md) | Fixed |
| Warnings | [warm-start-floods-dry-land-without-warning](bug-warm-start-floods-dry-land-without-warning.md) | Fixed |
| Warnings | [collect-skips-removed-name](bug-collect-skips-removed-name.md) | Fixed |
| Warnings | [grib-packing-read-as-no-rain](bug-grib-packing-read-as-no-rain.md) | Fixed |
| Warnings | [grib-damaged-png-read-as-no-rain](bug-grib-damaged-png-read-as-no-rain.md) | Fixed |
| Warnings | [netcdf-central-meridian-ignored](bug-netcdf-central-meridian-ignored.md) | Fixed |
| Warnings | [terrain-declared-feet-read-as-metres](bug-terrain-declared-feet-read-as-metres.md) | Fixed |
| Warnings | [inflow-enters-behind-bank](bug-inflow-enters-behind-bank.md) | Fixed |
| Warnings | [netcdf-time-bounds-units-ignored](bug-netcdf-time-bounds-units-ignored.md) | Fixed |
| Warnings | [grib-mean-rate-one-interval-late](bug-grib-mean-rate-one-interval-late.md) | Fixed |
| Warnings | [csv-timestamp-column-ignored](bug-csv-timestamp-column-ignored.md) | Fixed |
| Warnings | [csv-split-number-accepted](bug-csv-split-number-accepted.md) | Fixed |
| Warnings | [grib-gaussian-rows-displaced](bug-grib-gaussian-rows-displaced.md) | Fixed |
| Warnings | [grib-missing-member-accepted](bug-grib-missing-member-accepted.md) | Fixed |
| Warnings | [grib-member-file-ends-early](bug-grib-member-file-ends-early.md) | Fixed |
| Warnings | [pcraster-truncated-accepted](bug-pcraster-truncated-accepted.md) | Fixed |
| Warnings | [detach-missing-option-value-not-recorded](bug-detach-missing-option-value-not-recorded.md) | Fixed |
| Warnings | [early-failure-keeps-old-summary](bug-early-failure-keeps-old-summary.md) | Fixed |
| Warnings | [loss-rate-rounded-per-round](bug-loss-rate-rounded-per-round.md) | Fixed |
| Warnings | [run-deletes-dated-copies](bug-run-deletes-dated-copies.md) | Fixed |
| Warnings | [repeated-night-deletes-initial-state](bug-repeated-night-deletes-initial-state.md) | Fixed |
| Warnings | [split-forecast-edges-depend-on-later-tide](bug-split-forecast-edges-depend-on-later-tide.md) | Fixed |
| Warnings | [split-forecast-losses-depend-on-lowest-stage](bug-warm-start-floods-dry-land-without-warning.md) | Fixed |
| Warnings | [split-forecast-rain-only](bug-split-forecast-rain-only.md) | Fixed |
| Warnings | [netcdf-terrain-feet-converted-twice](bug-netcdf-terrain-feet-converted-twice.md) | Fixed |
| Warnings | [netcdf-unwritten-values-read-as-dry](bug-netcdf-unwritten-values-read-as-dry.md) | Fixed |
| Warnings | [netcdf-epoch-time-read-as-offset](bug-netcdf-epoch-time-read-as-offset.md) | Fixed |
| Warnings | [csv-time-range-read-as-offset](bug-csv-time-range-read-as-offset.md) | Fixed |
| Warnings | [grib-projected-north-first-displaced](bug-grib-projected-north-first-displaced.md) | Fixed |
| Warnings | [grib-constant-field-scaled](bug-grib-constant-field-scaled.md) | Fixed |
| Warnings | [stage-missing-marker-read-as-level](bug-stage-missing-marker-read-as-level.md) | Fixed |
| Warnings | [initial-depth-missing-from-warnings](bug-initial-depth-missing-from-warnings.md) | Fixed |
| Warnings | [previous-directory-mixes-forecasts](bug-previous-directory-mixes-forecasts.md) | Fixed |
| Warnings | [unwritable-stderr-aborts-all-scenarios](bug-unwritable-stderr-aborts-all-scenarios.md) | Fixed |
| Warnings | [csv-quoted-line-break-refused](bug-csv-quoted-line-break-refused.md) | Fixed |
| Warnings | [gauge-name-symbol-not-quoted](bug-gauge-name-symbol-not-quoted.md) | Fixed |
| Hangs | [update-batch-crash, update-batch-aborts-sites](bug-update-batch-crash.md) | Fixed |
| Hangs | [site-hangs-waiting-for-live-worker](bug-site-hangs-waiting-for-live-worker.md) | Fixed |
| Hangs | [checkpoint-traffic-stalls-drain](bug-checkpoint-traffic-stalls-drain.md) | Fixed |
| Hangs | [catch-up-overflows-send-queue](bug-catch-up-overflows-send-queue.md) | Fixed |
| Hangs | [concurrent-results-overflow-send-queue](bug-catch-up-overflows-send-queue.md) | Fixed |
| Hangs | [failover-of-many-records-never-ends, many-outputs-failover-loop](bug-failover-of-many-records-never-ends.md) | Fixed |
| Hangs | [many-small-items-failover-loop](bug-failover-of-many-records-never-ends.md) | Fixed |
| Hangs | [queued-task-blocks-named-item](bug-queued-task-blocks-named-item.md) | Fixed |
| Hangs | [audit-dispute-crash](bug-audit-dispute-crash.md) | Fixed |
| Hangs | [range-writes-release-aborts-sites](bug-range-writes-release-aborts-sites.md) | Fixed |
| Hangs | [oversized-reply-aborts-site](bug-oversized-reply-aborts-site.md) | Fixed |
| Hangs | [retry-sends-item-for-each-range](bug-retry-sends-item-for-each-range.md) | Fixed |
| Hangs | [overdue-range-reader-freezes-site](bug-overdue-range-reader-freezes-site.md) | Fixed |
| Hangs | [spilled-item-copied-for-each-range](bug-spilled-item-copied-for-each-range.md) | Fixed |
| Hangs | [long-task-blocks-replay](bug-long-task-blocks-replay.md) | Fixed |
| Hangs | [long-task-blocks-other-stencil](bug-long-task-blocks-other-stencil.md) | Fixed |
| Hangs | [verify-endless-reruns](bug-verify-endless-reruns.md) | Fixed |
| Hangs | [corrected-clock-blocks-writes](bug-corrected-clock-blocks-writes.md) | Fixed |
| Hangs | [pause-during-worker-start-hangs-site](bug-pause-during-worker-start-hangs-site.md) | Fixed |
| Hangs | [idle-client-loses-cluster-in-drain, client-never-finds-always-on-sites](bug-idle-client-loses-cluster-in-drain.md) | Fixed |
| Hangs | [declared-writes-stall-daemon](bug-declared-writes-stall-daemon.md) | Fixed |
| Hangs | [many-element-commit-stalls](bug-many-element-commit-stalls.md) | Fixed |
| Hangs | [suspended-tasks-exceed-worker-memory](bug-suspended-tasks-exceed-worker-memory.md) | Fixed, with a stated limit |
| Hangs | [slow-module-load-suspends-pool](bug-slow-module-load-suspends-pool.md) | Fixed |
| Hangs | [noexcept-read-aborts-worker](bug-noexcept-read-aborts-worker.md) | Fixed, with a stated limit |
| Hangs | [sparse-global-writes-crash](bug-sparse-global-writes-crash.md) | Fixed |
| Hangs | [idle-connections-exhaust-descriptors](bug-idle-connections-exhaust-descriptors.md) | Fixed |
| Hangs | [waiting-threads-block-client](bug-waiting-threads-block-client.md) | Fixed |
| Hangs | [known-n4-contended-items](bug-known-n4-contended-items.md) | Open: speed; the livelock is fixed |
| Hangs | [closed-stdin-hangs-put](bug-closed-stdin-hangs-put.md) | Fixed |
| Hangs | [in-process-ignores-timeout](bug-in-process-ignores-timeout.md) | Fixed |
| Recovery | [upgrade-fails-with-map-full](bug-upgrade-fails-with-map-full.md) | Fixed |
| Recovery | [upgrade-from-0.1.0-crashes-on-lineage](bug-upgrade-from-0.1.0-crashes-on-lineage.md) | Fixed |
| Recovery | [drain-starves-voters-and-strands-data](bug-drain-starves-voters-and-strands-data.md) | Fixed |
| Recovery | [end-of-schedule-restarts-program, end-of-period-restarts-forecast](bug-end-of-schedule-restarts-program.md) | Fixed |
| Recovery | [last-two-leavers-cannot-restart](bug-last-two-leavers-cannot-restart.md) | Fixed |
| Recovery | [recover-from-crashed-survivor-stale, recover-from-crashed-site-serves-old-values](bug-recover-from-crashed-survivor-stale.md) | Fixed |
| Recovery | [recover-fails-checkpointed-program](bug-recover-fails-checkpointed-program.md) | Fixed |
| Recovery | [client-library-abi-changed-without-soname](bug-client-library-abi-changed-without-soname.md) | Fixed |
| Recovery | [unrestored-site-overrides-restored-cluster](bug-unrestored-site-overrides-restored-cluster.md) | Fixed, with a stated limit |
| Recovery | [known-n6-restored-only-copy](bug-recover-from-crashed-survivor-stale.md) | Fixed |
| Recovery | [known-n7-excluded-quorum](bug-known-n7-excluded-quorum.md) | Open: a client of only the excluded sites sees an ordinary partition |
| Recovery | [known-n10-drain-loses-checkpoint](bug-known-n10-drain-loses-checkpoint.md) | Fixed, with a stated limit |
| Recovery | [last-input-copy-leaves-before-recover](bug-last-input-copy-leaves-before-recover.md) | Fixed |
| Recovery | [known-n9-two-machines-lose-results](bug-known-n9-two-machines-lose-results.md) | Fixed |
| Recovery | [slow-close-discards-saved-shards](bug-slow-close-discards-saved-shards.md) | Fixed |
| Recovery | [verify-crash-discards-checkpoint](bug-verify-crash-discards-checkpoint.md) | Fixed |
| Recovery | [two-remaining-sites-stall-after-one-restart](bug-last-two-leavers-cannot-restart.md) | Fixed |
| Recovery | [backup-stays-in-primary-zone](bug-backup-stays-in-primary-zone.md) | Fixed |
| Recovery | [zones-ignored-on-one-host](bug-zones-ignored-on-one-host.md) | Fixed |
| Recovery | [blocked-leave-misses-next-period](bug-blocked-leave-misses-next-period.md) | Fixed |
| Recovery | [lost-chunked-item-stays-listed, lost-chunked-item-listed](bug-lost-chunked-item-stays-listed.md) | Fixed |
| Recovery | [list-omits-item-after-recovery](bug-list-omits-item-after-recovery.md) | Fixed |
| Recovery | [list-fails-on-lost-item, list-fails-after-recovery](bug-list-fails-on-lost-item.md) | Fixed |
| Recovery | [collect-by-id-needs-all-catalog-shards](bug-collect-by-id-needs-all-catalog-shards.md) | Fixed |
| Recovery | [cluster-up-accepts-other-processes](bug-cluster-up-accepts-other-processes.md) | Fixed |
| Recovery | [old-first-disk-never-rejoins](bug-old-first-disk-never-rejoins.md) | Fixed |
| Recovery | [delta-reports-lost-item-absent](bug-delta-reports-lost-item-absent.md) | Fixed |
| Recovery | [empty-store-file-starts-new-site](bug-empty-store-file-starts-new-site.md) | Fixed |
| Recovery | [resume-during-leave-is-ignored](bug-blocked-leave-misses-next-period.md) | Fixed |
| Status | [status-hides-single-point-of-failure](bug-status-hides-single-point-of-failure.md) | Fixed |
| Status | [refused-detach-is-invisible](bug-refused-detach-is-invisible.md) | Fixed |
| Status | [failed-collect-shown-as-succeeded](bug-failed-collect-shown-as-succeeded.md) | Fixed |
| Status | [stalled-program-shown-as-queued](bug-stalled-program-shown-as-queued.md) | Fixed |
| Status | [recovery-erases-history-silently](bug-recovery-erases-history-silently.md) | Fixed |
| Status | [leaves-dated-at-restart](bug-leaves-dated-at-restart.md) | Fixed |
| Status | [history-omits-leaves-of-last-sites](bug-history-omits-leaves-of-last-sites.md) | Fixed |
| Status | [status-waits-for-excluded-sites](bug-status-waits-for-excluded-sites.md) | Fixed |
| Status | [report-plot-contradicts-warnings](bug-report-plot-contradicts-warnings.md) | Fixed |
| Status | [gauge-marker-hides-flood](bug-gauge-marker-hides-flood.md) | Fixed |
| Status | [failed-submission-leaves-program, failed-submission-leaves-record](bug-failed-submission-leaves-program.md) | Fixed |
| Status | [put-stream-with-exceptions](bug-put-stream-with-exceptions.md) | Fixed |
| Status | [wrong-exit-codes](bug-wrong-exit-codes.md) | Fixed |
| Status | [shared-data-directory-exits-1](bug-shared-data-directory-exits-1.md) | Fixed |
| Status | [bearer-token-percent-decoded](bug-bearer-token-percent-decoded.md) | Fixed |
| Status | [name-plus-plus](bug-name-plus-plus.md) | Fixed |
| Status | [race-error-lacks-names](bug-race-error-lacks-names.md) | Fixed |
| Status | [small-dashboard-errors](bug-small-dashboard-errors.md) | Fixed |
| N1 | [short-program-publishes-falsified-output](bug-short-program-publishes-falsified-output.md) | Fixed |
| N2 | [n2-forecasts-miss-rare-errors](bug-n2-forecasts-miss-rare-errors.md) | Fixed |
| N2 | [quarantined-site-output-is-served](bug-quarantined-site-output-is-served.md) | Fixed |
| N2 | [rare-wrong-result-escapes-audits](bug-rare-wrong-result-escapes-audits.md) | Open: only a second run can find it |
| N3 | [explain-names-dead-sites-without-state](bug-explain-names-dead-sites-without-state.md) | Fixed |
| N4 | [known-n4-contended-items](bug-known-n4-contended-items.md) | Open: speed; the livelock is fixed |
| N5 | [known-n5-erased-cluster](bug-known-n5-erased-cluster.md) | Open: a device snapshot looks like a new cluster; copies are detected |
| N6 | [recover-from-crashed-survivor-stale](bug-recover-from-crashed-survivor-stale.md) | Fixed |
| N7 | [known-n7-excluded-quorum](bug-known-n7-excluded-quorum.md) | Open: a client of only the excluded sites sees an ordinary partition |
| N8 | [known-n8-moving-item-lost](bug-known-n8-moving-item-lost.md) | Fixed, with a stated limit |
| N8 | [design-limits](design-limits.md) | No bug: a design limit |
| N9 | [known-n9-two-machines-lose-results](bug-known-n9-two-machines-lose-results.md) | Fixed |
| N10 | [known-n10-drain-loses-checkpoint](bug-known-n10-drain-loses-checkpoint.md) | Fixed, with a stated limit |
| N11 | [known-n11-slow-checkpoints](bug-known-n11-slow-checkpoints.md) | Open: storing takes time, and a running task has no snapshot |
| N11 | [n11-audit-discards-checkpoint](bug-n11-audit-discards-checkpoint.md) | Fixed, with a stated limit |
| N12 | [n2-forecasts-miss-rare-errors](bug-n2-forecasts-miss-rare-errors.md) | Fixed |
| N12 | [rare-wrong-result-escapes-audits](bug-rare-wrong-result-escapes-audits.md) | Open: only a second run can find it |
| N13 | [known-n13-latent-disk-damage](bug-known-n13-latent-disk-damage.md) | Open: snapshots of both replicas look like a crash; the rest is fixed |
| N14 | [site-hangs-waiting-for-live-worker](bug-site-hangs-waiting-for-live-worker.md) | Not reproduced; the probable cause is fixed |
| N15 | [known-n15-undetectable-damage](bug-known-n15-undetectable-damage.md) | Open: the damaged file is a valid one |
| N16 | [known-n16-oblique-channels](bug-known-n16-oblique-channels.md) | Open: each attempt broke other flows or had no effect |
| N17 | [known-n17-wave-front](bug-known-n17-wave-front.md) | Open: supercritical flow needs another model; the front is fixed |
| N18 | [known-n18-unknown-later-run](bug-known-n18-unknown-later-run.md) | Open: another machine has no trace of the attempt |
| N19 | [known-n19-irreproducible-tasks](bug-known-n19-irreproducible-tasks.md) | Open: equal NaN bits would take AVX from all programs, and impurity cannot be prevented |
| N20 | [known-n20-n21-waits](bug-known-n20-n21-waits.md) | Open: a leave that reaches no site looks like a crash; the waits are needed for safety |
| N21 | [known-n20-n21-waits](bug-known-n20-n21-waits.md) | Open: a leave that reaches no site looks like a crash; the waits are needed for safety |
| N22 | [known-n22-storm-slows-down](bug-known-n22-storm-slows-down.md) | Open: speed; the stall was not reproduced |
| N23 | [design-limits](design-limits.md) | No bug: a design limit |
| N24 | [untraced-stalls](bug-untraced-stalls.md) | Not reproduced; the probable causes are fixed |
| N25 | [known-n25-leaver-keeps-workers](bug-known-n25-leaver-keeps-workers.md) | Not reproduced |
| N25 | [drain-to-few-servers-is-late](bug-drain-to-few-servers-is-late.md) | Open: the links of the servers are full; two attempts failed |
| N26 | [known-n26-hot-writes-slow-down](bug-known-n26-hot-writes-slow-down.md) | Open: speed |
| N27 | [known-n27-slow-site-cost](bug-known-n27-slow-site-cost.md) | Open: speed |
| N28 | [n28-verified-run-on-slow-site](bug-n28-verified-run-on-slow-site.md) | Fixed, with a stated limit |
| N29 | [n29-leaves-restart-verified-run](bug-n29-leaves-restart-verified-run.md) | Fixed |
| N30 | [known-n30-healthy-sites-suspended](bug-known-n30-healthy-sites-suspended.md) | Open: partly fixed; overloaded hosts remain |
| N31 | [known-n31-one-crash-rolls-back](bug-known-n31-one-crash-rolls-back.md) | Open: an irreproducible task cannot be replayed |
| N32 | [catch-up-exceeds-memory-cap](bug-catch-up-exceeds-memory-cap.md) | Open: frames and small values are not spilled; the catch-up of a new copy is fixed |
| N32 | [design-limits](design-limits.md) | No bug: a design limit |
| N33 | [interleaved-frees-grow-memory](bug-interleaved-frees-grow-memory.md) | Open: no exact encoding is bounded |
| N34 | [large-commit-blocks-site](bug-large-commit-blocks-site.md) | Fixed |
| N35 | [design-limits](design-limits.md) | No bug: a design limit |
| N36 | [design-limits](design-limits.md) | No bug: a design limit |
| N37 | [read-then-assign-loses-update](bug-read-then-assign-loses-update.md) | Fixed |
| N37 | [list-omits-created-name](bug-list-omits-created-name.md) | Fixed |
| N37 | [late-write-of-unknown-outcome](late-write-of-unknown-outcome.md) | No bug: the history is linearizable |
| N38 | [racy-program-depends-on-schedule](bug-racy-program-depends-on-schedule.md) | No bug: all runs that succeed agree |
| N39 | [corrected-clock-blocks-writes](bug-corrected-clock-blocks-writes.md) | Fixed |
| N40 | [known-n40-status-without-quorum](bug-known-n40-status-without-quorum.md) | Fixed, with a stated limit |
| N41 | [two-faulty-sites-fail-program](bug-two-faulty-sites-fail-program.md) | Fixed, with a stated limit |
| N42 | [n42-on-track-is-not-trustworthy](bug-n42-on-track-is-not-trustworthy.md) | Fixed |
| N43 | [design-limits](design-limits.md) | No bug: a design limit |
| N44 | [overlay-restart-repeats-message](bug-overlay-restart-repeats-message.md) | Fixed |
| N45 | [known-n45-cloned-directory](bug-known-n45-cloned-directory.md) | Open: a fresh clone looks like a rescued disk |
| N45 | [known-n45-inputs-of-lost-programs](bug-known-n45-inputs-of-lost-programs.md) | Fixed |
| N46 | [test-needs-etc-hosts](bug-test-needs-etc-hosts.md) | Fixed |
| T1 | [explain-names-dead-sites-without-state](bug-explain-names-dead-sites-without-state.md) | Fixed |
| T2 | [sigterm-before-handler-kills-site](bug-sigterm-before-handler-kills-site.md) | Fixed |
| T3 | [browser-renderer-disconnects](bug-browser-renderer-disconnects.md) | Not reproduced; the probable cause is fixed |
| T4 | [short-program-publishes-falsified-output](bug-short-program-publishes-falsified-output.md) | Fixed |
| T5 | [quorum-lost-during-joins-and-leaves](bug-quorum-lost-during-joins-and-leaves.md) | Fixed |
| Later | [alpha-band-read-as-terrain](bug-alpha-band-read-as-terrain.md) | Fixed |
| Later | [bench-fault-stops-startup-check](bug-bench-fault-stops-startup-check.md) | Not reproduced; the probable cause is fixed |
| Later | [brief-suspicion-ends-handover](bug-brief-suspicion-ends-handover.md) | Fixed |
| Later | [cdo-cannot-open-ensemble-gauges](bug-cdo-cannot-open-ensemble-gauges.md) | Fixed |
| Later | [cdo-skips-gauge-series](bug-cdo-skips-gauge-series.md) | Fixed |
| Later | [checkpoint-repeats-disputed-audit](bug-checkpoint-repeats-disputed-audit.md) | Fixed |
| Later | [clock-correction-ends-pause](bug-clock-correction-ends-pause.md) | Fixed |
| Later | [closed-edge-with-nodata-border-drains](bug-closed-edge-with-nodata-border-drains.md) | Fixed |
| Later | [cluster-up-names-no-cause](bug-cluster-up-names-no-cause.md) | Fixed |
| Later | [collect-age-uses-site-clock](bug-collect-age-uses-site-clock.md) | Fixed |
| Later | [collect-omits-pending-name](bug-collect-omits-pending-name.md) | Fixed |
| Later | [collect-refuses-surviving-forecast](bug-collect-refuses-surviving-forecast.md) | Open: a lost attempt item may have recorded a later failure |
| Later | [collect-withdraws-forecast-collected-by-id](bug-collect-withdraws-forecast-collected-by-id.md) | Fixed |
| Later | [contended-program-stalls-beside-long-task](bug-contended-program-stalls-beside-long-task.md) | Fixed |
| Later | [corrected-clock-hides-earlier-events](bug-corrected-clock-hides-earlier-events.md) | Fixed |
| Later | [cout-state-reaches-later-tasks](bug-cout-state-reaches-later-tasks.md) | Fixed |
| Later | [csv-numeric-timestamp-overrides-time-s](bug-csv-numeric-timestamp-overrides-time-s.md) | Fixed |
| Later | [csv-shifted-column-read-as-rain](bug-csv-shifted-column-read-as-rain.md) | Fixed |
| Later | [damaged-audit-blocks-program](bug-damaged-audit-blocks-program.md) | Fixed |
| Later | [date-conversion-fails-program](bug-date-conversion-fails-program.md) | Fixed |
| Later | [detach-fails-after-recovery](bug-detach-fails-after-recovery.md) | Fixed |
| Later | [discarded-run-anchors-frame-on-freed-item](bug-discarded-run-anchors-frame-on-freed-item.md) | Fixed |
| Later | [disjoint-recoveries-flood-the-network](bug-disjoint-recoveries-flood-the-network.md) | Fixed |
| Later | [dispute-waits-for-absent-site](bug-dispute-waits-for-absent-site.md) | Fixed |
| Later | [dry-member-shifts-state-histories](bug-dry-member-shifts-state-histories.md) | Fixed |
| Later | [dry-side-channel-reverses-river](bug-dry-side-channel-reverses-river.md) | Fixed |
| Later | [element-type-stops-compiling](bug-element-type-stops-compiling.md) | Open: no probe avoids the instantiation; four of six types are fixed |
| Later | [explain-names-no-awaited-site](bug-explain-names-no-awaited-site.md) | Fixed |
| Later | [failed-collect-withdraws-removed-forecast](bug-failed-collect-withdraws-removed-forecast.md) | Fixed |
| Later | [fast-clock-reorders-history](bug-fast-clock-reorders-history.md) | Fixed |
| Later | [first-desktop-fails-waiting-programs](bug-first-desktop-fails-waiting-programs.md) | Fixed, with a stated limit |
| Later | [flat-tributary-opens-upstream-edge](bug-flat-tributary-opens-upstream-edge.md) | Fixed |
| Later | [flood-silent-misreads](bug-flood-silent-misreads.md) | Fixed |
| Later | [fractional-split-loses-rain](bug-fractional-split-loses-rain.md) | Fixed |
| Later | [freed-names-leak](bug-freed-names-leak.md) | Open: not attempted; a wrong fix would hide saved items |
| Later | [gauge-row-limit-ignores-members](bug-gauge-row-limit-ignores-members.md) | Fixed |
| Later | [grib-bulletin-header-refused](bug-grib-bulletin-header-refused.md) | Fixed |
| Later | [grib-mercator-date-line-refused](bug-grib-mercator-date-line-refused.md) | Fixed |
| Later | [grid-gap-in-short-steps-accepted](bug-grid-gap-in-short-steps-accepted.md) | Fixed |
| Later | [history-omits-readmit-by-day](bug-history-omits-readmit-by-day.md) | Fixed |
| Later | [history-recorder-blames-healthy-site](bug-history-recorder-blames-healthy-site.md) | Fixed |
| Later | [increasing-time-steps-refused](bug-increasing-time-steps-refused.md) | Fixed |
| Later | [inflow-below-fork-closes-outlet](bug-inflow-below-fork-closes-outlet.md) | Open: the outlet is open now, but its share can be too small |
| Later | [inflow-enters-ditch-in-valley](bug-inflow-enters-ditch-in-valley.md) | Fixed |
| Later | [inflow-leaks-in-wide-or-winding-river](bug-inflow-leaks-in-wide-or-winding-river.md) | Fixed |
| Later | [key-change-forgets-failed-detach](bug-key-change-forgets-failed-detach.md) | Fixed |
| Later | [key-file-of-other-user-accepted](bug-key-file-of-other-user-accepted.md) | Fixed |
| Later | [large-bit-field-type-keeps-padding](bug-large-bit-field-type-keeps-padding.md) | Fixed |
| Later | [large-pool-delays-program-end](bug-large-pool-delays-program-end.md) | Fixed |
| Later | [large-result-fails-retried-task](bug-large-result-fails-retried-task.md) | Fixed |
| Later | [large-shard-copy-delays-checkpoints](bug-large-shard-copy-delays-checkpoints.md) | Open: repairs go first on links of 16 Mbit/s or less |
| Later | [late-dispute-refuses-output](bug-late-dispute-refuses-output.md) | Open: not attempted |
| Later | [late-site-hides-subtree](bug-late-site-hides-subtree.md) | Fixed |
| Later | [late-verdict-refuses-recomputed-output](bug-late-verdict-refuses-recomputed-output.md) | Fixed |
| Later | [lateral-inflow-closes-distributary](bug-lateral-inflow-closes-distributary.md) | Fixed |
| Later | [lateral-inflow-closes-downstream-edge](bug-lateral-inflow-closes-downstream-edge.md) | Fixed |
| Later | [leader-as-own-learner-aborts](bug-leader-as-own-learner-aborts.md) | Fixed |
| Later | [leaked-memory-fails-later-task](bug-leaked-memory-fails-later-task.md) | Fixed |
| Later | [leave-during-power-cut-blocks-programs](bug-leave-during-power-cut-blocks-programs.md) | Fixed |
| Later | [leave-during-power-cut-loses-quorum](bug-leave-during-power-cut-loses-quorum.md) | Fixed |
| Later | [leave-stops-site-of-other-cluster](bug-leave-stops-site-of-other-cluster.md) | Fixed |
| Later | [leave-to-one-site-stalls-longer](bug-leave-to-one-site-stalls-longer.md) | Open: speed |
| Later | [leaver-flushes-departing-tiles](bug-leaver-flushes-departing-tiles.md) | Fixed |
| Later | [leavers-give-up-on-overloaded-voters](bug-leavers-give-up-on-overloaded-voters.md) | Fixed |
| Later | [level-river-loses-water](bug-level-river-loses-water.md) | Open: partly fixed; stricter rules refuse plain rivers |
| Later | [local-system-forecast-unwritable](bug-local-system-forecast-unwritable.md) | Fixed |
| Later | [long-audit-blocks-other-programs](bug-long-audit-blocks-other-programs.md) | Fixed |
| Later | [long-name-fails-whole-detach](bug-long-name-fails-whole-detach.md) | Fixed |
| Later | [loss-raster-in-mm-per-h-refused](bug-loss-raster-in-mm-per-h-refused.md) | Fixed |
| Later | [loss-raster-unit-ignored](bug-loss-raster-unit-ignored.md) | Fixed |
| Later | [lost-large-item-keeps-chunks](bug-lost-large-item-keeps-chunks.md) | Open: not attempted; a wrong fix would delete intact items |
| Later | [mapped-arena-reset-exceeds-memory](bug-mapped-arena-reset-exceeds-memory.md) | Fixed |
| Later | [misspelled-option-keeps-old-summary](bug-misspelled-option-keeps-old-summary.md) | Fixed |
| Later | [mosaic-alpha-erases-valid-terrain](bug-mosaic-alpha-erases-valid-terrain.md) | Fixed |
| Later | [moving-anchor-repeats-arguments](bug-moving-anchor-repeats-arguments.md) | Fixed |
| Later | [ndfd-grib-refused](bug-ndfd-grib-refused.md) | Fixed |
| Later | [new-site-captured-by-other-cluster](bug-new-site-captured-by-other-cluster.md) | Fixed |
| Later | [obsolete-disputes-delay-audits](bug-obsolete-disputes-delay-audits.md) | Fixed |
| Later | [offer-backoff-hides-slow-site](bug-offer-backoff-hides-slow-site.md) | Fixed |
| Later | [offline-replica-blocks-rollback](bug-offline-replica-blocks-rollback.md) | Fixed |
| Later | [omitted-input-never-archived](bug-omitted-input-never-archived.md) | Fixed |
| Later | [optional-beside-array-not-zeroed](bug-optional-beside-array-not-zeroed.md) | Fixed |
| Later | [optional-storage-not-zeroed](bug-optional-storage-not-zeroed.md) | Fixed, with a stated limit |
| Later | [padding-pass-zeroes-field-bytes](bug-padding-pass-zeroes-field-bytes.md) | Fixed |
| Later | [partial-partition-exhausts-dial-budget](bug-partial-partition-exhausts-dial-budget.md) | Fixed |
| Later | [paused-third-site-leaves-two-voters](bug-paused-third-site-leaves-two-voters.md) | Fixed |
| Later | [period-start-with-full-disk-stops-pool](bug-period-start-with-full-disk-stops-pool.md) | Fixed |
| Later | [plain-river-refused](bug-plain-river-refused.md) | Open: its fix lost water, and was undone |
| Later | [power-cut-at-first-start-corrupts-store](bug-power-cut-at-first-start-corrupts-store.md) | Fixed |
| Later | [private-contention-livelock](bug-private-contention-livelock.md) | Fixed |
| Later | [private-item-newer-than-named-view](bug-private-item-newer-than-named-view.md) | Fixed |
| Later | [prj-beside-tiff-ignored](bug-prj-beside-tiff-ignored.md) | Fixed |
| Later | [program-list-has-no-pages](bug-program-list-has-no-pages.md) | Fixed |
| Later | [programs-missing-after-two-double-faults](bug-programs-missing-after-two-double-faults.md) | Fixed, with a stated limit |
| Later | [put-across-recovery-is-lost](bug-put-across-recovery-is-lost.md) | Fixed |
| Later | [put-across-stale-recovery-is-lost](bug-put-across-stale-recovery-is-lost.md) | Fixed |
| Later | [raster-same-projection-refused](bug-raster-same-projection-refused.md) | Fixed |
| Later | [readers-stall-named-writers](bug-readers-stall-named-writers.md) | Fixed |
| Later | [recover-calls-stale-minority-current](bug-recover-calls-stale-minority-current.md) | Fixed |
| Later | [recover-dates-stale-data-too-late](bug-recover-dates-stale-data-too-late.md) | Fixed |
| Later | [recovery-loses-readable-item](bug-recovery-loses-readable-item.md) | Fixed, with a stated limit |
| Later | [recovery-redates-events](bug-recovery-redates-events.md) | Fixed |
| Later | [recovery-refused-during-repairs](bug-recovery-refused-during-repairs.md) | Fixed |
| Later | [recovery-serves-refused-output](bug-recovery-serves-refused-output.md) | Fixed, with a stated limit |
| Later | [refused-commit-blames-healthy-site](bug-refused-commit-blames-healthy-site.md) | Fixed |
| Later | [rejoined-site-gets-third-copy-late](bug-rejoined-site-gets-third-copy-late.md) | Fixed |
| Later | [relaxed-speed-limits](bug-relaxed-speed-limits.md) | Open: speed |
| Later | [relocated-program-not-found](bug-relocated-program-not-found.md) | Fixed |
| Later | [corruption-and-disk-loss-in-one-scenario](bug-corruption-and-disk-loss-in-one-scenario.md) | Fixed, in the scenario |
| Later | [first-burst-refuses-idle-thieves](bug-first-burst-refuses-idle-thieves.md) | Fixed |
| Later | [slow-third-site-leaves-dispute-undecided](bug-slow-third-site-leaves-dispute-undecided.md) | Fixed |
| Later | [repeated-collect-json-omits-forecasts](bug-repeated-collect-json-omits-forecasts.md) | Fixed |
| Later | [repeated-collect-records-failure](bug-repeated-collect-records-failure.md) | Fixed |
| Later | [repeated-collect-withdraws-only-copy](bug-repeated-collect-withdraws-only-copy.md) | Fixed |
| Later | [replayed-state-changes-volume](bug-replayed-state-changes-volume.md) | Fixed |
| Later | [required-audits-queue-on-one-site](bug-required-audits-queue-on-one-site.md) | Fixed |
| Later | [restore-error-withdraws-all-forecasts](bug-restore-error-withdraws-all-forecasts.md) | Fixed |
| Later | [returned-third-site-fails-program](bug-returned-third-site-fails-program.md) | Fixed |
| Later | [reused-call-id-exits-site](bug-reused-call-id-exits-site.md) | Fixed |
| Later | [river-runs-backwards](bug-river-runs-backwards.md) | Fixed |
| Later | [rollback-keeps-empty-site-filter](bug-rollback-keeps-empty-site-filter.md) | Fixed |
| Later | [running-total-decrease-refused](bug-running-total-decrease-refused.md) | Fixed |
| Later | [running-total-noise-read-as-rain](bug-running-total-noise-read-as-rain.md) | Fixed |
| Later | [saga-z-factor-ignored](bug-saga-z-factor-ignored.md) | Fixed |
| Later | [schedule-misreads-local-time](bug-schedule-misreads-local-time.md) | Fixed |
| Later | [second-run-blocks-required-run](bug-second-run-blocks-required-run.md) | Fixed |
| Later | [short-side-channel-drains-river](bug-short-side-channel-drains-river.md) | Open: fixed unless the channel is very short and level |
| Later | [sigterm-to-both-processes-pauses-site](bug-sigterm-to-both-processes-pauses-site.md) | Fixed |
| Later | [silent-first-address-hides-host](bug-silent-first-address-hides-host.md) | Fixed |
| Later | [site-clock-hides-failed-programs](bug-site-clock-hides-failed-programs.md) | Fixed |
| Later | [slow-desktop-clock-rewrites-crash-as-leave](bug-slow-desktop-clock-rewrites-crash-as-leave.md) | Fixed |
| Later | [split-changes-infiltrated-rain](bug-split-changes-infiltrated-rain.md) | Fixed |
| Later | [split-forecast-unaligned-time](bug-split-forecast-unaligned-time.md) | Open: fixed except in unstable flow |
| Later | [stage-edge-omits-receded-coast](bug-stage-edge-omits-receded-coast.md) | Fixed |
| Later | [stage-edge-skips-bay](bug-stage-edge-skips-bay.md) | Fixed |
| Later | [stage-peak-between-rounds-is-cut](bug-stage-peak-between-rounds-is-cut.md) | Fixed |
| Later | [stale-manifest-discards-checkpoint](bug-stale-manifest-discards-checkpoint.md) | Fixed |
| Later | [stale-read-causes-false-race](bug-stale-read-causes-false-race.md) | Fixed |
| Later | [stale-recovery-drops-program-inputs](bug-stale-recovery-drops-program-inputs.md) | Fixed, with a stated limit |
| Later | [stalled-site-regains-anchors](bug-stalled-site-regains-anchors.md) | Fixed |
| Later | [state-version-byte-crashes-tool](bug-state-version-byte-crashes-tool.md) | Fixed |
| Later | [static-heap-reused-under-library](bug-static-heap-reused-under-library.md) | Fixed |
| Later | [static-local-mapping-leaks](bug-static-local-mapping-leaks.md) | Fixed |
| Later | [submission-acknowledged-without-input-copy](bug-submission-acknowledged-without-input-copy.md) | Fixed |
| Later | [submission-during-recovery-never-runs](bug-submission-during-recovery-never-runs.md) | Fixed |
| Later | [suspended-consumer-does-not-pause-producer](bug-suspended-consumer-does-not-pause-producer.md) | Fixed |
| Later | [suspended-task-blocks-named-item](bug-suspended-task-blocks-named-item.md) | Fixed |
| Later | [task-writes-reserved-name](bug-task-writes-reserved-name.md) | Fixed |
| Later | [thread-exit-hangs-worker](bug-thread-exit-hangs-worker.md) | Fixed |
| Later | [tributary-inflow-opens-upstream-edge](bug-tributary-inflow-opens-upstream-edge.md) | Fixed |
| Later | [truncated-text-file-accepted](bug-truncated-text-file-accepted.md) | Open: the remaining cases are those of N15 |
| Later | [unbounded-round-counts-abort-sites](bug-unbounded-round-counts-abort-sites.md) | Fixed |
| Later | [verified-finish-range-ignores-second-half](bug-verified-finish-range-ignores-second-half.md) | Fixed, with a stated limit |
| Later | [verified-forecast-stays-on-throttled-site](bug-verified-forecast-stays-on-throttled-site.md) | Fixed, with a stated limit |
| Later | [verified-forecasts-share-one-half](bug-verified-forecasts-share-one-half.md) | Fixed, with a stated limit |
| Later | [verified-program-loses-first-run](bug-verified-program-loses-first-run.md) | Fixed |
| Later | [volume-error-published](bug-volume-error-published.md) | Fixed |
| Later | [voter-removal-loses-quorum](bug-voter-removal-loses-quorum.md) | Fixed, with a stated limit |
| Later | [vrt-declared-depths-read-as-elevations](bug-vrt-declared-depths-read-as-elevations.md) | Fixed |
| Later | [wait-rejected-in-rolling-restart](bug-wait-rejected-in-rolling-restart.md) | Fixed |
| Later | [waiting-forecasts-use-half-the-pool](bug-waiting-forecasts-use-half-the-pool.md) | Fixed |
| Later | [waiting-program-gets-no-third-copy](bug-waiting-program-gets-no-third-copy.md) | Fixed |
| Later | [waiting-program-has-two-copies](bug-waiting-program-has-two-copies.md) | Fixed |
| Later | [wcout-and-iword-outlive-call](bug-wcout-and-iword-outlive-call.md) | Fixed |
| Later | [writers-livelock-on-read-pins](bug-writers-livelock-on-read-pins.md) | Fixed |
| Later | [wrong-index-blocks-program](bug-wrong-index-blocks-program.md) | Fixed |
| Later | [wrong-index-fails-program](bug-wrong-index-fails-program.md) | Fixed |
| Later | [wrong-site-fails-program](bug-wrong-site-fails-program.md) | Open: a durable program that has written cannot restart; the rest is fixed |
| Later | [wrong-value-fails-verified-program](bug-wrong-value-fails-verified-program.md) | Fixed |
| Later | [xyz-columns-read-by-position](bug-xyz-columns-read-by-position.md) | Fixed |
