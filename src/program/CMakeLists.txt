neap_add_layer(program USES neap_memory)
