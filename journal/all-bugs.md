# All bugs

Each bug that was listed at 7f9a980, by its area or id, and each that was found later. N1 to N46 came from the journal and the documents,
and T1 to T5 from failing tests. A bug with several parts has a row for each, and bugs with one cause share a file.
The file of a bug that is "fixed, with a stated limit" describes a case that the fix does not cover.

| Source | Bug | State |
|---|---|---|
| Answers | [read-then-assign-loses-update](bugs/read-then-assign-loses-update.md) | Fixed |
| Answers | [write-view-inconsistent-fails-program, stale-write-view-fails-program](bugs/write-view-inconsistent-fails-program.md) | Fixed |
| Answers | [await-sees-absent-item](bugs/await-sees-absent-item.md) | Fixed |
| Answers | [parallel-loop-leaks-global](bugs/parallel-loop-leaks-global.md) | Fixed |
| Answers | [kept-initializer-side-effect](bugs/kept-initializer-side-effect.md) | Fixed, with a stated limit |
| Answers | [interrupt-during-upload-runs-program](bugs/interrupt-during-upload-runs-program.md) | Fixed |
| Answers | [put-from-cin-stores-truncated-value](bugs/put-from-cin-stores-truncated-value.md) | Fixed |
| Answers | [get-mixes-values-without-temporary-file](bugs/get-mixes-values-without-temporary-file.md) | Fixed |
| Answers | [meta-page-damage-loses-write](bugs/meta-page-damage-loses-write.md) | Fixed, with a stated limit |
| Answers | [online-copy-serves-stale-value](bugs/online-copy-serves-stale-value.md) | Fixed |
| Answers | [client-fails-over-to-another-cluster](bugs/client-fails-over-to-another-cluster.md) | Fixed |
| Answers | [submission-not-found-but-ran](bugs/submission-not-found-but-ran.md) | Fixed |
| Answers | [exit-1-after-applied-write](bugs/exit-1-after-applied-write.md) | Fixed |
| Answers | [programs-omits-running-program, programs-omits-relocated](bugs/programs-omits-running-program.md) | Fixed |
| Answers | [impure-module-blames-sites](bugs/impure-module-blames-sites.md) | Fixed |
| Answers | [impure-module-quarantines-sites](bugs/impure-module-quarantines-sites.md) | Fixed |
| Answers | [fused-read-write-visible](bugs/fused-read-write-visible.md) | Fixed, with a stated limit |
| Answers | [fma-differs-between-variants](bugs/fma-differs-between-variants.md) | Fixed |
| Answers | [simd-pragma-differs-between-variants](bugs/simd-pragma-differs-between-variants.md) | Fixed |
| Answers | [static-library-escapes-instruction-check](bugs/static-library-escapes-instruction-check.md) | Fixed |
| Answers | [reference-field-encodes-nothing](bugs/reference-field-encodes-nothing.md) | Fixed |
| Answers | [interrupt-with-piped-stderr-skips-cancel](bugs/interrupt-with-piped-stderr-skips-cancel.md) | Fixed |
| Answers | [removed-program-reappears](bugs/removed-program-reappears.md) | Fixed |
| Answers | [sealed-absent-item-blocks-put](bugs/sealed-absent-item-blocks-put.md) | Fixed |
| Warnings | [netcdf4-zero-read-as-missing](bugs/netcdf4-zero-read-as-missing.md) | Fixed |
| Warnings | [inflow-leaks-through-upstream-edge](bugs/inflow-leaks-through-upstream-edge.md) | Fixed |
| Warnings | [nodata-seam-drains-river](bugs/nodata-seam-drains-river.md) | Fixed |
| Warnings | [warm-start-floods-dry-land-without-warning](bugs/warm-start-floods-dry-land-without-warning.md) | Fixed |
| Warnings | [collect-skips-removed-name](bugs/collect-skips-removed-name.md) | Fixed |
| Warnings | [grib-packing-read-as-no-rain](bugs/grib-packing-read-as-no-rain.md) | Fixed |
| Warnings | [grib-damaged-png-read-as-no-rain](bugs/grib-damaged-png-read-as-no-rain.md) | Fixed |
| Warnings | [netcdf-central-meridian-ignored](bugs/netcdf-central-meridian-ignored.md) | Fixed |
| Warnings | [terrain-declared-feet-read-as-metres](bugs/terrain-declared-feet-read-as-metres.md) | Fixed |
| Warnings | [inflow-enters-behind-bank](bugs/inflow-enters-behind-bank.md) | Fixed |
| Warnings | [netcdf-time-bounds-units-ignored](bugs/netcdf-time-bounds-units-ignored.md) | Fixed |
| Warnings | [grib-mean-rate-one-interval-late](bugs/grib-mean-rate-one-interval-late.md) | Fixed |
| Warnings | [csv-timestamp-column-ignored](bugs/csv-timestamp-column-ignored.md) | Fixed |
| Warnings | [csv-split-number-accepted](bugs/csv-split-number-accepted.md) | Fixed |
| Warnings | [grib-gaussian-rows-displaced](bugs/grib-gaussian-rows-displaced.md) | Fixed |
| Warnings | [grib-missing-member-accepted](bugs/grib-missing-member-accepted.md) | Fixed |
| Warnings | [grib-member-file-ends-early](bugs/grib-member-file-ends-early.md) | Fixed |
| Warnings | [pcraster-truncated-accepted](bugs/pcraster-truncated-accepted.md) | Fixed |
| Warnings | [detach-missing-option-value-not-recorded](bugs/detach-missing-option-value-not-recorded.md) | Fixed |
| Warnings | [early-failure-keeps-old-summary](bugs/early-failure-keeps-old-summary.md) | Fixed |
| Warnings | [loss-rate-rounded-per-round](bugs/loss-rate-rounded-per-round.md) | Fixed |
| Warnings | [run-deletes-dated-copies](bugs/run-deletes-dated-copies.md) | Fixed |
| Warnings | [repeated-night-deletes-initial-state](bugs/repeated-night-deletes-initial-state.md) | Fixed |
| Warnings | [split-forecast-edges-depend-on-later-tide](bugs/split-forecast-edges-depend-on-later-tide.md) | Fixed |
| Warnings | [split-forecast-losses-depend-on-lowest-stage](bugs/warm-start-floods-dry-land-without-warning.md) | Fixed |
| Warnings | [split-forecast-rain-only](bugs/split-forecast-rain-only.md) | Fixed |
| Warnings | [netcdf-terrain-feet-converted-twice](bugs/netcdf-terrain-feet-converted-twice.md) | Fixed |
| Warnings | [netcdf-unwritten-values-read-as-dry](bugs/netcdf-unwritten-values-read-as-dry.md) | Fixed |
| Warnings | [netcdf-epoch-time-read-as-offset](bugs/netcdf-epoch-time-read-as-offset.md) | Fixed |
| Warnings | [csv-time-range-read-as-offset](bugs/csv-time-range-read-as-offset.md) | Fixed |
| Warnings | [grib-projected-north-first-displaced](bugs/grib-projected-north-first-displaced.md) | Fixed |
| Warnings | [grib-constant-field-scaled](bugs/grib-constant-field-scaled.md) | Fixed |
| Warnings | [stage-missing-marker-read-as-level](bugs/stage-missing-marker-read-as-level.md) | Fixed |
| Warnings | [initial-depth-missing-from-warnings](bugs/initial-depth-missing-from-warnings.md) | Fixed |
| Warnings | [previous-directory-mixes-forecasts](bugs/previous-directory-mixes-forecasts.md) | Fixed |
| Warnings | [unwritable-stderr-aborts-all-scenarios](bugs/unwritable-stderr-aborts-all-scenarios.md) | Fixed |
| Warnings | [csv-quoted-line-break-refused](bugs/csv-quoted-line-break-refused.md) | Fixed |
| Warnings | [gauge-name-symbol-not-quoted](bugs/gauge-name-symbol-not-quoted.md) | Fixed |
| Hangs | [update-batch-crash, update-batch-aborts-sites](bugs/update-batch-crash.md) | Fixed |
| Hangs | [site-hangs-waiting-for-live-worker](bugs/site-hangs-waiting-for-live-worker.md) | Fixed |
| Hangs | [checkpoint-traffic-stalls-drain](bugs/checkpoint-traffic-stalls-drain.md) | Fixed |
| Hangs | [catch-up-overflows-send-queue](bugs/catch-up-overflows-send-queue.md) | Fixed |
| Hangs | [concurrent-results-overflow-send-queue](bugs/catch-up-overflows-send-queue.md) | Fixed |
| Hangs | [failover-of-many-records-never-ends, many-outputs-failover-loop](bugs/failover-of-many-records-never-ends.md) | Fixed |
| Hangs | [many-small-items-failover-loop](bugs/failover-of-many-records-never-ends.md) | Fixed |
| Hangs | [queued-task-blocks-named-item](bugs/queued-task-blocks-named-item.md) | Fixed |
| Hangs | [audit-dispute-crash](bugs/audit-dispute-crash.md) | Fixed |
| Hangs | [range-writes-release-aborts-sites](bugs/range-writes-release-aborts-sites.md) | Fixed |
| Hangs | [oversized-reply-aborts-site](bugs/oversized-reply-aborts-site.md) | Fixed |
| Hangs | [retry-sends-item-for-each-range](bugs/retry-sends-item-for-each-range.md) | Fixed |
| Hangs | [overdue-range-reader-freezes-site](bugs/overdue-range-reader-freezes-site.md) | Fixed |
| Hangs | [spilled-item-copied-for-each-range](bugs/spilled-item-copied-for-each-range.md) | Fixed |
| Hangs | [long-task-blocks-replay](bugs/long-task-blocks-replay.md) | Fixed |
| Hangs | [long-task-blocks-other-stencil](bugs/long-task-blocks-other-stencil.md) | Fixed |
| Hangs | [verify-endless-reruns](bugs/verify-endless-reruns.md) | Fixed |
| Hangs | [corrected-clock-blocks-writes](bugs/corrected-clock-blocks-writes.md) | Fixed |
| Hangs | [pause-during-worker-start-hangs-site](bugs/pause-during-worker-start-hangs-site.md) | Fixed |
| Hangs | [idle-client-loses-cluster-in-drain, client-never-finds-always-on-sites](bugs/idle-client-loses-cluster-in-drain.md) | Fixed |
| Hangs | [declared-writes-stall-daemon](bugs/declared-writes-stall-daemon.md) | Fixed |
| Hangs | [many-element-commit-stalls](bugs/many-element-commit-stalls.md) | Fixed |
| Hangs | [suspended-tasks-exceed-worker-memory](bugs/suspended-tasks-exceed-worker-memory.md) | Fixed, with a stated limit |
| Hangs | [slow-module-load-suspends-pool](bugs/slow-module-load-suspends-pool.md) | Fixed |
| Hangs | [noexcept-read-aborts-worker](bugs/noexcept-read-aborts-worker.md) | Fixed, with a stated limit |
| Hangs | [sparse-global-writes-crash](bugs/sparse-global-writes-crash.md) | Fixed |
| Hangs | [idle-connections-exhaust-descriptors](bugs/idle-connections-exhaust-descriptors.md) | Fixed |
| Hangs | [waiting-threads-block-client](bugs/waiting-threads-block-client.md) | Fixed |
| Hangs | [known-n4-contended-items](bugs/known-n4-contended-items.md) | Open: speed; the livelock is fixed |
| Hangs | [closed-stdin-hangs-put](bugs/closed-stdin-hangs-put.md) | Fixed |
| Hangs | [in-process-ignores-timeout](bugs/in-process-ignores-timeout.md) | Fixed |
| Recovery | [upgrade-fails-with-map-full](bugs/upgrade-fails-with-map-full.md) | Fixed |
| Recovery | [upgrade-from-0.1.0-crashes-on-lineage](bugs/upgrade-from-0.1.0-crashes-on-lineage.md) | Fixed |
| Recovery | [drain-starves-voters-and-strands-data](bugs/drain-starves-voters-and-strands-data.md) | Fixed |
| Recovery | [end-of-schedule-restarts-program, end-of-period-restarts-forecast](bugs/end-of-schedule-restarts-program.md) | Fixed |
| Recovery | [last-two-leavers-cannot-restart](bugs/last-two-leavers-cannot-restart.md) | Fixed |
| Recovery | [recover-from-crashed-survivor-stale, recover-from-crashed-site-serves-old-values](bugs/recover-from-crashed-survivor-stale.md) | Fixed |
| Recovery | [recover-fails-checkpointed-program](bugs/recover-fails-checkpointed-program.md) | Fixed |
| Recovery | [client-library-abi-changed-without-soname](bugs/client-library-abi-changed-without-soname.md) | Fixed |
| Recovery | [unrestored-site-overrides-restored-cluster](bugs/unrestored-site-overrides-restored-cluster.md) | Fixed, with a stated limit |
| Recovery | [known-n6-restored-only-copy](bugs/recover-from-crashed-survivor-stale.md) | Fixed |
| Recovery | [known-n7-excluded-quorum](bugs/known-n7-excluded-quorum.md) | Open: a client of only the excluded sites sees an ordinary partition |
| Recovery | [known-n10-drain-loses-checkpoint](bugs/known-n10-drain-loses-checkpoint.md) | Fixed, with a stated limit |
| Recovery | [last-input-copy-leaves-before-recover](bugs/last-input-copy-leaves-before-recover.md) | Fixed |
| Recovery | [known-n9-two-machines-lose-results](bugs/known-n9-two-machines-lose-results.md) | Fixed |
| Recovery | [slow-close-discards-saved-shards](bugs/slow-close-discards-saved-shards.md) | Fixed |
| Recovery | [verify-crash-discards-checkpoint](bugs/verify-crash-discards-checkpoint.md) | Fixed |
| Recovery | [two-remaining-sites-stall-after-one-restart](bugs/last-two-leavers-cannot-restart.md) | Fixed |
| Recovery | [backup-stays-in-primary-zone](bugs/backup-stays-in-primary-zone.md) | Fixed |
| Recovery | [zones-ignored-on-one-host](bugs/zones-ignored-on-one-host.md) | Fixed |
| Recovery | [blocked-leave-misses-next-period](bugs/blocked-leave-misses-next-period.md) | Fixed |
| Recovery | [lost-chunked-item-stays-listed, lost-chunked-item-listed](bugs/lost-chunked-item-stays-listed.md) | Fixed |
| Recovery | [list-omits-item-after-recovery](bugs/list-omits-item-after-recovery.md) | Fixed |
| Recovery | [list-fails-on-lost-item, list-fails-after-recovery](bugs/list-fails-on-lost-item.md) | Fixed |
| Recovery | [collect-by-id-needs-all-catalog-shards](bugs/collect-by-id-needs-all-catalog-shards.md) | Fixed |
| Recovery | [cluster-up-accepts-other-processes](bugs/cluster-up-accepts-other-processes.md) | Fixed |
| Recovery | [old-first-disk-never-rejoins](bugs/old-first-disk-never-rejoins.md) | Fixed |
| Recovery | [delta-reports-lost-item-absent](bugs/delta-reports-lost-item-absent.md) | Fixed |
| Recovery | [empty-store-file-starts-new-site](bugs/empty-store-file-starts-new-site.md) | Fixed |
| Recovery | [resume-during-leave-is-ignored](bugs/blocked-leave-misses-next-period.md) | Fixed |
| Status | [status-hides-single-point-of-failure](bugs/status-hides-single-point-of-failure.md) | Fixed |
| Status | [refused-detach-is-invisible](bugs/refused-detach-is-invisible.md) | Fixed |
| Status | [failed-collect-shown-as-succeeded](bugs/failed-collect-shown-as-succeeded.md) | Fixed |
| Status | [stalled-program-shown-as-queued](bugs/stalled-program-shown-as-queued.md) | Fixed |
| Status | [recovery-erases-history-silently](bugs/recovery-erases-history-silently.md) | Fixed |
| Status | [leaves-dated-at-restart](bugs/leaves-dated-at-restart.md) | Fixed |
| Status | [history-omits-leaves-of-last-sites](bugs/history-omits-leaves-of-last-sites.md) | Fixed |
| Status | [status-waits-for-excluded-sites](bugs/status-waits-for-excluded-sites.md) | Fixed |
| Status | [report-plot-contradicts-warnings](bugs/report-plot-contradicts-warnings.md) | Fixed |
| Status | [gauge-marker-hides-flood](bugs/gauge-marker-hides-flood.md) | Fixed |
| Status | [failed-submission-leaves-program, failed-submission-leaves-record](bugs/failed-submission-leaves-program.md) | Fixed |
| Status | [put-stream-with-exceptions](bugs/put-stream-with-exceptions.md) | Fixed |
| Status | [wrong-exit-codes](bugs/wrong-exit-codes.md) | Fixed |
| Status | [shared-data-directory-exits-1](bugs/shared-data-directory-exits-1.md) | Fixed |
| Status | [bearer-token-percent-decoded](bugs/bearer-token-percent-decoded.md) | Fixed |
| Status | [name-plus-plus](bugs/name-plus-plus.md) | Fixed |
| Status | [race-error-lacks-names](bugs/race-error-lacks-names.md) | Fixed |
| Status | [small-dashboard-errors](bugs/small-dashboard-errors.md) | Fixed |
| N1 | [short-program-publishes-falsified-output](bugs/short-program-publishes-falsified-output.md) | Fixed |
| N2 | [n2-forecasts-miss-rare-errors](bugs/n2-forecasts-miss-rare-errors.md) | Fixed |
| N2 | [quarantined-site-output-is-served](bugs/quarantined-site-output-is-served.md) | Fixed |
| N2 | [rare-wrong-result-escapes-audits](bugs/rare-wrong-result-escapes-audits.md) | Open: only a second run can find it |
| N3 | [explain-names-dead-sites-without-state](bugs/explain-names-dead-sites-without-state.md) | Fixed |
| N4 | [known-n4-contended-items](bugs/known-n4-contended-items.md) | Open: speed; the livelock is fixed |
| N5 | [known-n5-erased-cluster](bugs/known-n5-erased-cluster.md) | Open: a device snapshot looks like a new cluster; copies are detected |
| N6 | [recover-from-crashed-survivor-stale](bugs/recover-from-crashed-survivor-stale.md) | Fixed |
| N7 | [known-n7-excluded-quorum](bugs/known-n7-excluded-quorum.md) | Open: a client of only the excluded sites sees an ordinary partition |
| N8 | [known-n8-moving-item-lost](bugs/known-n8-moving-item-lost.md) | Fixed, with a stated limit |
| N8 | [design-limits](design-limits.md) | No bug: a design limit |
| N9 | [known-n9-two-machines-lose-results](bugs/known-n9-two-machines-lose-results.md) | Fixed |
| N10 | [known-n10-drain-loses-checkpoint](bugs/known-n10-drain-loses-checkpoint.md) | Fixed, with a stated limit |
| N11 | [known-n11-slow-checkpoints](bugs/known-n11-slow-checkpoints.md) | Open: storing takes time, and a running task has no snapshot |
| N11 | [n11-audit-discards-checkpoint](bugs/n11-audit-discards-checkpoint.md) | Fixed, with a stated limit |
| N12 | [n2-forecasts-miss-rare-errors](bugs/n2-forecasts-miss-rare-errors.md) | Fixed |
| N12 | [rare-wrong-result-escapes-audits](bugs/rare-wrong-result-escapes-audits.md) | Open: only a second run can find it |
| N13 | [known-n13-latent-disk-damage](bugs/known-n13-latent-disk-damage.md) | Open: snapshots of both replicas look like a crash; the rest is fixed |
| N14 | [site-hangs-waiting-for-live-worker](bugs/site-hangs-waiting-for-live-worker.md) | Not reproduced; the probable cause is fixed |
| N15 | [known-n15-undetectable-damage](bugs/known-n15-undetectable-damage.md) | Open: the damaged file is a valid one |
| N16 | [known-n16-oblique-channels](bugs/known-n16-oblique-channels.md) | Open: each attempt broke other flows or had no effect |
| N17 | [known-n17-wave-front](bugs/known-n17-wave-front.md) | Open: supercritical flow needs another model; the front is fixed |
| N18 | [known-n18-unknown-later-run](bugs/known-n18-unknown-later-run.md) | Open: another machine has no trace of the attempt |
| N19 | [known-n19-irreproducible-tasks](bugs/known-n19-irreproducible-tasks.md) | Open: equal NaN bits would take AVX from all programs, and impurity cannot be prevented |
| N20 | [known-n20-n21-waits](bugs/known-n20-n21-waits.md) | Open: a leave that reaches no site looks like a crash; the waits are needed for safety |
| N21 | [known-n20-n21-waits](bugs/known-n20-n21-waits.md) | Open: a leave that reaches no site looks like a crash; the waits are needed for safety |
| N22 | [known-n22-storm-slows-down](bugs/known-n22-storm-slows-down.md) | Open: speed; the stall was not reproduced |
| N23 | [design-limits](design-limits.md) | No bug: a design limit |
| N24 | [untraced-stalls](bugs/untraced-stalls.md) | Not reproduced; the probable causes are fixed |
| N25 | [known-n25-leaver-keeps-workers](bugs/known-n25-leaver-keeps-workers.md) | Not reproduced |
| N25 | [drain-to-few-servers-is-late](bugs/drain-to-few-servers-is-late.md) | Open: the links of the servers are full; two attempts failed |
| N26 | [known-n26-hot-writes-slow-down](bugs/known-n26-hot-writes-slow-down.md) | Open: speed |
| N27 | [known-n27-slow-site-cost](bugs/known-n27-slow-site-cost.md) | Open: speed |
| N28 | [n28-verified-run-on-slow-site](bugs/n28-verified-run-on-slow-site.md) | Fixed, with a stated limit |
| N29 | [n29-leaves-restart-verified-run](bugs/n29-leaves-restart-verified-run.md) | Fixed |
| N30 | [known-n30-healthy-sites-suspended](bugs/known-n30-healthy-sites-suspended.md) | Open: partly fixed; overloaded hosts remain |
| N31 | [known-n31-one-crash-rolls-back](bugs/known-n31-one-crash-rolls-back.md) | Open: an irreproducible task cannot be replayed |
| N32 | [catch-up-exceeds-memory-cap](bugs/catch-up-exceeds-memory-cap.md) | Open: frames and small values are not spilled; the catch-up of a new copy is fixed |
| N32 | [design-limits](design-limits.md) | No bug: a design limit |
| N33 | [interleaved-frees-grow-memory](bugs/interleaved-frees-grow-memory.md) | Open: no exact encoding is bounded |
| N34 | [large-commit-blocks-site](bugs/large-commit-blocks-site.md) | Fixed |
| N35 | [design-limits](design-limits.md) | No bug: a design limit |
| N36 | [design-limits](design-limits.md) | No bug: a design limit |
| N37 | [read-then-assign-loses-update](bugs/read-then-assign-loses-update.md) | Fixed |
| N37 | [list-omits-created-name](bugs/list-omits-created-name.md) | Fixed |
| N37 | [late-write-of-unknown-outcome](late-write-of-unknown-outcome.md) | No bug: the history is linearizable |
| N38 | [racy-program-depends-on-schedule](bugs/racy-program-depends-on-schedule.md) | No bug: all runs that succeed agree |
| N39 | [corrected-clock-blocks-writes](bugs/corrected-clock-blocks-writes.md) | Fixed |
| N40 | [known-n40-status-without-quorum](bugs/known-n40-status-without-quorum.md) | Fixed, with a stated limit |
| N41 | [two-faulty-sites-fail-program](bugs/two-faulty-sites-fail-program.md) | Fixed, with a stated limit |
| N42 | [n42-on-track-is-not-trustworthy](bugs/n42-on-track-is-not-trustworthy.md) | Fixed |
| N43 | [design-limits](design-limits.md) | No bug: a design limit |
| N44 | [overlay-restart-repeats-message](bugs/overlay-restart-repeats-message.md) | Fixed |
| N45 | [known-n45-cloned-directory](bugs/known-n45-cloned-directory.md) | Open: a fresh clone looks like a rescued disk |
| N45 | [known-n45-inputs-of-lost-programs](bugs/known-n45-inputs-of-lost-programs.md) | Fixed |
| N46 | [test-needs-etc-hosts](bugs/test-needs-etc-hosts.md) | Fixed |
| T1 | [explain-names-dead-sites-without-state](bugs/explain-names-dead-sites-without-state.md) | Fixed |
| T2 | [sigterm-before-handler-kills-site](bugs/sigterm-before-handler-kills-site.md) | Fixed |
| T3 | [browser-renderer-disconnects](bugs/browser-renderer-disconnects.md) | Not reproduced; the probable cause is fixed |
| T4 | [short-program-publishes-falsified-output](bugs/short-program-publishes-falsified-output.md) | Fixed |
| T5 | [quorum-lost-during-joins-and-leaves](bugs/quorum-lost-during-joins-and-leaves.md) | Fixed |
| Later | [alpha-band-read-as-terrain](bugs/alpha-band-read-as-terrain.md) | Fixed |
| Later | [bench-fault-stops-startup-check](bugs/bench-fault-stops-startup-check.md) | Not reproduced; the probable cause is fixed |
| Later | [brief-suspicion-ends-handover](bugs/brief-suspicion-ends-handover.md) | Fixed |
| Later | [cdo-cannot-open-ensemble-gauges](bugs/cdo-cannot-open-ensemble-gauges.md) | Fixed |
| Later | [cdo-skips-gauge-series](bugs/cdo-skips-gauge-series.md) | Fixed |
| Later | [checkpoint-repeats-disputed-audit](bugs/checkpoint-repeats-disputed-audit.md) | Fixed |
| Later | [clock-correction-ends-pause](bugs/clock-correction-ends-pause.md) | Fixed |
| Later | [closed-edge-with-nodata-border-drains](bugs/closed-edge-with-nodata-border-drains.md) | Fixed |
| Later | [cluster-up-names-no-cause](bugs/cluster-up-names-no-cause.md) | Fixed |
| Later | [collect-age-uses-site-clock](bugs/collect-age-uses-site-clock.md) | Fixed |
| Later | [collect-omits-pending-name](bugs/collect-omits-pending-name.md) | Fixed |
| Later | [collect-refuses-surviving-forecast](bugs/collect-refuses-surviving-forecast.md) | Open: a lost attempt item may have recorded a later failure |
| Later | [collect-withdraws-forecast-collected-by-id](bugs/collect-withdraws-forecast-collected-by-id.md) | Fixed |
| Later | [contended-program-stalls-beside-long-task](bugs/contended-program-stalls-beside-long-task.md) | Fixed |
| Later | [corrected-clock-hides-earlier-events](bugs/corrected-clock-hides-earlier-events.md) | Fixed |
| Later | [cout-state-reaches-later-tasks](bugs/cout-state-reaches-later-tasks.md) | Fixed |
| Later | [csv-numeric-timestamp-overrides-time-s](bugs/csv-numeric-timestamp-overrides-time-s.md) | Fixed |
| Later | [csv-shifted-column-read-as-rain](bugs/csv-shifted-column-read-as-rain.md) | Fixed |
| Later | [damaged-audit-blocks-program](bugs/damaged-audit-blocks-program.md) | Fixed |
| Later | [date-conversion-fails-program](bugs/date-conversion-fails-program.md) | Fixed |
| Later | [detach-fails-after-recovery](bugs/detach-fails-after-recovery.md) | Fixed |
| Later | [discarded-run-anchors-frame-on-freed-item](bugs/discarded-run-anchors-frame-on-freed-item.md) | Fixed |
| Later | [disjoint-recoveries-flood-the-network](bugs/disjoint-recoveries-flood-the-network.md) | Fixed |
| Later | [dispute-waits-for-absent-site](bugs/dispute-waits-for-absent-site.md) | Fixed |
| Later | [dry-member-shifts-state-histories](bugs/dry-member-shifts-state-histories.md) | Fixed |
| Later | [dry-side-channel-reverses-river](bugs/dry-side-channel-reverses-river.md) | Fixed |
| Later | [element-type-stops-compiling](bugs/element-type-stops-compiling.md) | Open: no probe avoids the instantiation; four of six types are fixed |
| Later | [explain-names-no-awaited-site](bugs/explain-names-no-awaited-site.md) | Fixed |
| Later | [failed-collect-withdraws-removed-forecast](bugs/failed-collect-withdraws-removed-forecast.md) | Fixed |
| Later | [fast-clock-reorders-history](bugs/fast-clock-reorders-history.md) | Fixed |
| Later | [first-desktop-fails-waiting-programs](bugs/first-desktop-fails-waiting-programs.md) | Fixed, with a stated limit |
| Later | [flat-tributary-opens-upstream-edge](bugs/flat-tributary-opens-upstream-edge.md) | Fixed |
| Later | [flood-silent-misreads](bugs/flood-silent-misreads.md) | Fixed |
| Later | [fractional-split-loses-rain](bugs/fractional-split-loses-rain.md) | Fixed |
| Later | [freed-names-leak](bugs/freed-names-leak.md) | Open: not attempted; a wrong fix would hide saved items |
| Later | [gauge-row-limit-ignores-members](bugs/gauge-row-limit-ignores-members.md) | Fixed |
| Later | [grib-bulletin-header-refused](bugs/grib-bulletin-header-refused.md) | Fixed |
| Later | [grib-mercator-date-line-refused](bugs/grib-mercator-date-line-refused.md) | Fixed |
| Later | [grid-gap-in-short-steps-accepted](bugs/grid-gap-in-short-steps-accepted.md) | Fixed |
| Later | [history-omits-readmit-by-day](bugs/history-omits-readmit-by-day.md) | Fixed |
| Later | [history-recorder-blames-healthy-site](bugs/history-recorder-blames-healthy-site.md) | Fixed |
| Later | [increasing-time-steps-refused](bugs/increasing-time-steps-refused.md) | Fixed |
| Later | [inflow-below-fork-closes-outlet](bugs/inflow-below-fork-closes-outlet.md) | Open: the outlet is open now, but its share can be too small |
| Later | [inflow-enters-ditch-in-valley](bugs/inflow-enters-ditch-in-valley.md) | Fixed |
| Later | [inflow-leaks-in-wide-or-winding-river](bugs/inflow-leaks-in-wide-or-winding-river.md) | Fixed |
| Later | [key-change-forgets-failed-detach](bugs/key-change-forgets-failed-detach.md) | Fixed |
| Later | [key-file-of-other-user-accepted](bugs/key-file-of-other-user-accepted.md) | Fixed |
| Later | [large-bit-field-type-keeps-padding](bugs/large-bit-field-type-keeps-padding.md) | Fixed |
| Later | [large-pool-delays-program-end](bugs/large-pool-delays-program-end.md) | Fixed |
| Later | [large-result-fails-retried-task](bugs/large-result-fails-retried-task.md) | Fixed |
| Later | [large-shard-copy-delays-checkpoints](bugs/large-shard-copy-delays-checkpoints.md) | Fixed down to 8 Mbit/s: short queues, a share for checkpoints, and small blocks travel with the tokens |
| Later | [late-dispute-refuses-output](bugs/late-dispute-refuses-output.md) | Open: not attempted |
| Later | [late-site-hides-subtree](bugs/late-site-hides-subtree.md) | Fixed |
| Later | [late-verdict-refuses-recomputed-output](bugs/late-verdict-refuses-recomputed-output.md) | Fixed |
| Later | [lateral-inflow-closes-distributary](bugs/lateral-inflow-closes-distributary.md) | Fixed |
| Later | [lateral-inflow-closes-downstream-edge](bugs/lateral-inflow-closes-downstream-edge.md) | Fixed |
| Later | [leader-as-own-learner-aborts](bugs/leader-as-own-learner-aborts.md) | Fixed |
| Later | [leaked-memory-fails-later-task](bugs/leaked-memory-fails-later-task.md) | Fixed |
| Later | [leave-during-power-cut-blocks-programs](bugs/leave-during-power-cut-blocks-programs.md) | Fixed |
| Later | [leave-during-power-cut-loses-quorum](bugs/leave-during-power-cut-loses-quorum.md) | Fixed |
| Later | [leave-stops-site-of-other-cluster](bugs/leave-stops-site-of-other-cluster.md) | Fixed |
| Later | [leave-to-one-site-stalls-longer](bugs/leave-to-one-site-stalls-longer.md) | Open: speed |
| Later | [leaver-flushes-departing-tiles](bugs/leaver-flushes-departing-tiles.md) | Fixed |
| Later | [leavers-give-up-on-overloaded-voters](bugs/leavers-give-up-on-overloaded-voters.md) | Fixed |
| Later | [level-river-loses-water](bugs/level-river-loses-water.md) | Open: partly fixed; stricter rules refuse plain rivers |
| Later | [local-system-forecast-unwritable](bugs/local-system-forecast-unwritable.md) | Fixed |
| Later | [long-audit-blocks-other-programs](bugs/long-audit-blocks-other-programs.md) | Fixed |
| Later | [long-name-fails-whole-detach](bugs/long-name-fails-whole-detach.md) | Fixed |
| Later | [loss-raster-in-mm-per-h-refused](bugs/loss-raster-in-mm-per-h-refused.md) | Fixed |
| Later | [loss-raster-unit-ignored](bugs/loss-raster-unit-ignored.md) | Fixed |
| Later | [lost-large-item-keeps-chunks](bugs/lost-large-item-keeps-chunks.md) | Open: not attempted; a wrong fix would delete intact items |
| Later | [mapped-arena-reset-exceeds-memory](bugs/mapped-arena-reset-exceeds-memory.md) | Fixed |
| Later | [misspelled-option-keeps-old-summary](bugs/misspelled-option-keeps-old-summary.md) | Fixed |
| Later | [mosaic-alpha-erases-valid-terrain](bugs/mosaic-alpha-erases-valid-terrain.md) | Fixed |
| Later | [moving-anchor-repeats-arguments](bugs/moving-anchor-repeats-arguments.md) | Fixed |
| Later | [ndfd-grib-refused](bugs/ndfd-grib-refused.md) | Fixed |
| Later | [new-site-captured-by-other-cluster](bugs/new-site-captured-by-other-cluster.md) | Fixed |
| Later | [obsolete-disputes-delay-audits](bugs/obsolete-disputes-delay-audits.md) | Fixed |
| Later | [offer-backoff-hides-slow-site](bugs/offer-backoff-hides-slow-site.md) | Fixed |
| Later | [offline-replica-blocks-rollback](bugs/offline-replica-blocks-rollback.md) | Fixed |
| Later | [omitted-input-never-archived](bugs/omitted-input-never-archived.md) | Fixed |
| Later | [optional-beside-array-not-zeroed](bugs/optional-beside-array-not-zeroed.md) | Fixed |
| Later | [optional-storage-not-zeroed](bugs/optional-storage-not-zeroed.md) | Fixed, with a stated limit |
| Later | [padding-pass-zeroes-field-bytes](bugs/padding-pass-zeroes-field-bytes.md) | Fixed |
| Later | [partial-partition-exhausts-dial-budget](bugs/partial-partition-exhausts-dial-budget.md) | Fixed |
| Later | [paused-third-site-leaves-two-voters](bugs/paused-third-site-leaves-two-voters.md) | Fixed |
| Later | [period-start-with-full-disk-stops-pool](bugs/period-start-with-full-disk-stops-pool.md) | Fixed |
| Later | [plain-river-refused](bugs/plain-river-refused.md) | Open: its fix lost water, and was undone |
| Later | [power-cut-at-first-start-corrupts-store](bugs/power-cut-at-first-start-corrupts-store.md) | Fixed |
| Later | [private-contention-livelock](bugs/private-contention-livelock.md) | Fixed |
| Later | [private-item-newer-than-named-view](bugs/private-item-newer-than-named-view.md) | Fixed |
| Later | [prj-beside-tiff-ignored](bugs/prj-beside-tiff-ignored.md) | Fixed |
| Later | [program-list-has-no-pages](bugs/program-list-has-no-pages.md) | Fixed |
| Later | [programs-missing-after-two-double-faults](bugs/programs-missing-after-two-double-faults.md) | Fixed, with a stated limit |
| Later | [put-across-recovery-is-lost](bugs/put-across-recovery-is-lost.md) | Fixed |
| Later | [put-across-stale-recovery-is-lost](bugs/put-across-stale-recovery-is-lost.md) | Fixed |
| Later | [raster-same-projection-refused](bugs/raster-same-projection-refused.md) | Fixed |
| Later | [readers-stall-named-writers](bugs/readers-stall-named-writers.md) | Fixed |
| Later | [recover-calls-stale-minority-current](bugs/recover-calls-stale-minority-current.md) | Fixed |
| Later | [recover-dates-stale-data-too-late](bugs/recover-dates-stale-data-too-late.md) | Fixed |
| Later | [recovery-loses-readable-item](bugs/recovery-loses-readable-item.md) | Fixed, with a stated limit |
| Later | [recovery-redates-events](bugs/recovery-redates-events.md) | Fixed |
| Later | [recovery-refused-during-repairs](bugs/recovery-refused-during-repairs.md) | Fixed |
| Later | [recovery-serves-refused-output](bugs/recovery-serves-refused-output.md) | Fixed, with a stated limit |
| Later | [refused-commit-blames-healthy-site](bugs/refused-commit-blames-healthy-site.md) | Fixed |
| Later | [rejoined-site-gets-third-copy-late](bugs/rejoined-site-gets-third-copy-late.md) | Fixed |
| Later | [relaxed-speed-limits](bugs/relaxed-speed-limits.md) | Open: speed |
| Later | [relocated-program-not-found](bugs/relocated-program-not-found.md) | Fixed |
| Later | [corruption-and-disk-loss-in-one-scenario](bugs/corruption-and-disk-loss-in-one-scenario.md) | Fixed, in the scenario |
| Later | [first-burst-refuses-idle-thieves](bugs/first-burst-refuses-idle-thieves.md) | Fixed |
| Later | [slow-third-site-leaves-dispute-undecided](bugs/slow-third-site-leaves-dispute-undecided.md) | Fixed |
| Later | [repeated-collect-json-omits-forecasts](bugs/repeated-collect-json-omits-forecasts.md) | Fixed |
| Later | [repeated-collect-records-failure](bugs/repeated-collect-records-failure.md) | Fixed |
| Later | [repeated-collect-withdraws-only-copy](bugs/repeated-collect-withdraws-only-copy.md) | Fixed |
| Later | [replayed-state-changes-volume](bugs/replayed-state-changes-volume.md) | Fixed |
| Later | [required-audits-queue-on-one-site](bugs/required-audits-queue-on-one-site.md) | Fixed |
| Later | [restore-error-withdraws-all-forecasts](bugs/restore-error-withdraws-all-forecasts.md) | Fixed |
| Later | [returned-third-site-fails-program](bugs/returned-third-site-fails-program.md) | Fixed |
| Later | [reused-call-id-exits-site](bugs/reused-call-id-exits-site.md) | Fixed |
| Later | [river-runs-backwards](bugs/river-runs-backwards.md) | Fixed |
| Later | [rollback-keeps-empty-site-filter](bugs/rollback-keeps-empty-site-filter.md) | Fixed |
| Later | [running-total-decrease-refused](bugs/running-total-decrease-refused.md) | Fixed |
| Later | [running-total-noise-read-as-rain](bugs/running-total-noise-read-as-rain.md) | Fixed |
| Later | [saga-z-factor-ignored](bugs/saga-z-factor-ignored.md) | Fixed |
| Later | [schedule-misreads-local-time](bugs/schedule-misreads-local-time.md) | Fixed |
| Later | [second-run-blocks-required-run](bugs/second-run-blocks-required-run.md) | Fixed |
| Later | [short-side-channel-drains-river](bugs/short-side-channel-drains-river.md) | Open: fixed unless the channel is very short and level |
| Later | [sigterm-to-both-processes-pauses-site](bugs/sigterm-to-both-processes-pauses-site.md) | Fixed |
| Later | [silent-first-address-hides-host](bugs/silent-first-address-hides-host.md) | Fixed |
| Later | [site-clock-hides-failed-programs](bugs/site-clock-hides-failed-programs.md) | Fixed |
| Later | [slow-desktop-clock-rewrites-crash-as-leave](bugs/slow-desktop-clock-rewrites-crash-as-leave.md) | Fixed |
| Later | [split-changes-infiltrated-rain](bugs/split-changes-infiltrated-rain.md) | Fixed |
| Later | [split-forecast-unaligned-time](bugs/split-forecast-unaligned-time.md) | Open: fixed except in unstable flow |
| Later | [stage-edge-omits-receded-coast](bugs/stage-edge-omits-receded-coast.md) | Fixed |
| Later | [stage-edge-skips-bay](bugs/stage-edge-skips-bay.md) | Fixed |
| Later | [stage-peak-between-rounds-is-cut](bugs/stage-peak-between-rounds-is-cut.md) | Fixed |
| Later | [stale-manifest-discards-checkpoint](bugs/stale-manifest-discards-checkpoint.md) | Fixed |
| Later | [stale-read-causes-false-race](bugs/stale-read-causes-false-race.md) | Fixed |
| Later | [stale-recovery-drops-program-inputs](bugs/stale-recovery-drops-program-inputs.md) | Fixed, with a stated limit |
| Later | [stalled-site-regains-anchors](bugs/stalled-site-regains-anchors.md) | Fixed |
| Later | [state-version-byte-crashes-tool](bugs/state-version-byte-crashes-tool.md) | Fixed |
| Later | [static-heap-reused-under-library](bugs/static-heap-reused-under-library.md) | Fixed |
| Later | [static-local-mapping-leaks](bugs/static-local-mapping-leaks.md) | Fixed |
| Later | [submission-acknowledged-without-input-copy](bugs/submission-acknowledged-without-input-copy.md) | Fixed |
| Later | [submission-during-recovery-never-runs](bugs/submission-during-recovery-never-runs.md) | Fixed |
| Later | [suspended-consumer-does-not-pause-producer](bugs/suspended-consumer-does-not-pause-producer.md) | Fixed |
| Later | [suspended-task-blocks-named-item](bugs/suspended-task-blocks-named-item.md) | Fixed |
| Later | [task-writes-reserved-name](bugs/task-writes-reserved-name.md) | Fixed |
| Later | [thread-exit-hangs-worker](bugs/thread-exit-hangs-worker.md) | Fixed |
| Later | [tributary-inflow-opens-upstream-edge](bugs/tributary-inflow-opens-upstream-edge.md) | Fixed |
| Later | [truncated-text-file-accepted](bugs/truncated-text-file-accepted.md) | Open: the remaining cases are those of N15 |
| Later | [unbounded-round-counts-abort-sites](bugs/unbounded-round-counts-abort-sites.md) | Fixed |
| Later | [verified-finish-range-ignores-second-half](bugs/verified-finish-range-ignores-second-half.md) | Fixed, with a stated limit |
| Later | [verified-forecast-stays-on-throttled-site](bugs/verified-forecast-stays-on-throttled-site.md) | Fixed, with a stated limit |
| Later | [verified-forecasts-share-one-half](bugs/verified-forecasts-share-one-half.md) | Fixed, with a stated limit |
| Later | [verified-program-loses-first-run](bugs/verified-program-loses-first-run.md) | Fixed |
| Later | [volume-error-published](bugs/volume-error-published.md) | Fixed |
| Later | [voter-removal-loses-quorum](bugs/voter-removal-loses-quorum.md) | Fixed, with a stated limit |
| Later | [vrt-declared-depths-read-as-elevations](bugs/vrt-declared-depths-read-as-elevations.md) | Fixed |
| Later | [wait-rejected-in-rolling-restart](bugs/wait-rejected-in-rolling-restart.md) | Fixed |
| Later | [waiting-forecasts-use-half-the-pool](bugs/waiting-forecasts-use-half-the-pool.md) | Fixed |
| Later | [waiting-program-gets-no-third-copy](bugs/waiting-program-gets-no-third-copy.md) | Fixed |
| Later | [waiting-program-has-two-copies](bugs/waiting-program-has-two-copies.md) | Fixed |
| Later | [wcout-and-iword-outlive-call](bugs/wcout-and-iword-outlive-call.md) | Fixed |
| Later | [writers-livelock-on-read-pins](bugs/writers-livelock-on-read-pins.md) | Fixed |
| Later | [wrong-index-blocks-program](bugs/wrong-index-blocks-program.md) | Fixed |
| Later | [wrong-index-fails-program](bugs/wrong-index-fails-program.md) | Fixed |
| Later | [wrong-site-fails-program](bugs/wrong-site-fails-program.md) | Open: a durable program that has written cannot restart; the rest is fixed |
| Later | [wrong-value-fails-verified-program](bugs/wrong-value-fails-verified-program.md) | Fixed |
| Later | [xyz-columns-read-by-position](bugs/xyz-columns-read-by-position.md) | Fixed |
