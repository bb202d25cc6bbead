neap_add_test(history_test USES neap_history)
