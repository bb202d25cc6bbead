# Golden files and released data directories

Serialization is by reflection, so a new field silently changes a format. Version 0.1.0 had no test that noticed.

| Option | Result |
|---|---|
| A hash of the fuzzer's random values | Not built. It does not say which type changed, and every two changes conflict. |
| Golden files for released versions only | Not built. After the first change, the test could not fail until the next release. |
| One line for each variant alternative of each top-level type | Chosen. The old disk lines also serve as inputs that must still decode. |

The samples are filled by position. They miss a swap of two fields of one type, a change of meaning, and record keys. On disk,
`test_upgrade.py` covers these with stores that the release wrote. Building the release inside the test would need the git
history and minutes, so two stopped clusters are committed: 550 KB with xz. Two attempts at that archive held programs that
had ended just before the stop, so the test checks that each one ends after the upgrade.
