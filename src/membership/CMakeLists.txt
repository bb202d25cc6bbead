neap_add_layer(membership USES neap_transfer)
