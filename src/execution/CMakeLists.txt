neap_add_layer(execution SUBDIRECTORIES checking frames lineage USES neap_program)
