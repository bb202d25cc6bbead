neap_add_layer(dataflow SUBDIRECTORIES catalog checking frames lineage scheduling USES neap_memory)
