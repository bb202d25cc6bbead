neap_add_layer(task USES neap_base)
