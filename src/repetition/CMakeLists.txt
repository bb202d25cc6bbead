neap_add_layer(repetition SUBDIRECTORIES audit retry USES neap_catalog)
