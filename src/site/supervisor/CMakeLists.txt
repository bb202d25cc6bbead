neap_add_layer(supervisor USES neap_daemon neap_platform_real absl::time PRIVATE_USES absl::strings)
