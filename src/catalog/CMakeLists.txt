neap_add_layer(catalog USES neap_program)
