pkg_check_modules(systemd REQUIRED IMPORTED_TARGET GLOBAL libsystemd)
neap_add_layer(supervisor USES neap_daemon neap_platform_real absl::time PRIVATE_USES absl::strings PkgConfig::systemd)
