neap_add_layer(audit USES neap_catalog neap_execution)
