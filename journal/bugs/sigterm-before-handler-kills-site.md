# A site that must leave just after its start ends with signal 15 (T2)

**Found by** a run of the full test suite at 7f9a980.

**Symptom.** `test_night_compares_every_output_with_the_cached_reference` reported "site 3 ended with signal 15", with an empty
log.

**Cause.** The benchmark's schedule can send SIGTERM while the program is still being loaded, when no handler can exist. The site
has then done nothing.

**Fix.** The benchmark starts sites with SIGTERM and SIGINT blocked, so a signal stays pending until the site has its handler.
`neap site` also blocks them itself as soon as its options are parsed.

**Test.** `test_site_that_must_leave_before_its_program_is_loaded_exits_0` in tests/cluster/test_bench.py.
