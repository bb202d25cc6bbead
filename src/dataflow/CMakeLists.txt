neap_add_layer(dataflow SUBDIRECTORIES catalog checking frames scheduling USES neap_memory)
