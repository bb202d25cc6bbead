pkg_check_modules(zstd REQUIRED IMPORTED_TARGET GLOBAL libzstd)
neap_add_layer(memory USES neap_replication neap_store neap_task PRIVATE_USES PkgConfig::zstd)
