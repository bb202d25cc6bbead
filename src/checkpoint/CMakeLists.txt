neap_add_layer(checkpoint USES neap_membership PRIVATE_USES absl::strings)
