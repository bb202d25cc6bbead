neap_add_layer(transfer USES neap_platform)
