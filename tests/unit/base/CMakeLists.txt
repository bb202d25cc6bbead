neap_add_test(base_test USES neap_base)
