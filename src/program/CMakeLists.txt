neap_add_layer(program USES neap_checkpoint neap_memory)
