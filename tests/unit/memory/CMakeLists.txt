neap_add_test(memory_test USES neap_execution)
