neap_add_test(cli_test USES neap_cli)
