pkg_check_modules(lmdb REQUIRED IMPORTED_TARGET GLOBAL lmdb)
neap_add_layer(platform_real USES neap_platform Threads::Threads PRIVATE_USES absl::random_random OpenSSL::SSL PkgConfig::lmdb)
