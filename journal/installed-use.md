# The installed product

CI unpacks the Debian package, but starts no service manager and has every development package. These checks cover the rest.

## Under systemd

Four minimal Debian 12 machines ran in QEMU, with software emulation, and followed docs/operations.md. One program ran
throughout, beside a forecast and an item of 20 MB. Its output was right and came from its first attempt, and the item
was intact. The forecast was cancelled at 24%.

| Step | Result |
|---|---|
| Roll-out | The unit waits for the key, then joins |
| `neap pause` and `resume` by another user | The site left and joined again |
| `systemctl poweroff` of a voter | It left in 1.4 s |
| Upgrade, one machine at a time | Each site left and joined again. Only the package's version differed. |
| Key change | All stopped in 2 s. A machine with the old key, or an unreadable one, logged that cause. |
| `systemctl poweroff` of all four | All saved their replicas, and the program continued after the boot |
| Removal, reinstallation, purge | The key and the data stayed |
| Upgrade from a truncated package | **The site stayed stopped.** `postinst` now also handles `abort-upgrade`. |

## Without development packages

In a root from `debootstrap --variant=minbase`, `./run.sh` installed, built and ran the demo. In another, the archive gave
the same results as the build directory for 22 NetCDF and GRIB cases.

## Traces

Perfetto's `trace_processor_shell` v60.0 imported every slice of five traces, with no error statistic. They came from two
programs that succeeded, one that failed, one that was cancelled, and one that was killed after 227,543 tasks.
