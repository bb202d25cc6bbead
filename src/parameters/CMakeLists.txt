neap_add_layer(parameters USES neap_base PRIVATE_USES absl::strings absl::time)
