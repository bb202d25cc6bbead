neap_add_layer(dataflow USES neap_memory)
