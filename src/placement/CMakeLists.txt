neap_add_layer(placement USES neap_base neap_parameters)
