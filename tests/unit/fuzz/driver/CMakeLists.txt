neap_add_test(fuzz_test USES neap_fuzz)
