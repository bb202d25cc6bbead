neap_add_layer(retry USES neap_audit)
