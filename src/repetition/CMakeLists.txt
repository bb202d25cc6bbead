neap_add_layer(repetition USES neap_catalog)
