neap_add_layer(store USES neap_platform PRIVATE_USES OpenSSL::Crypto absl::strings)
