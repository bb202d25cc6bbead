neap_add_layer(execution SUBDIRECTORIES checking frames lineage sampling USES neap_program)
