neap_add_layer(checkpoint USES neap_replication PRIVATE_USES absl::strings)
