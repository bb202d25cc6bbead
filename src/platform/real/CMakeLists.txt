pkg_check_modules(lmdb REQUIRED IMPORTED_TARGET GLOBAL lmdb)
neap_add_layer(platform_real USES neap_platform Threads::Threads
  PRIVATE_USES absl::random_random absl::strings OpenSSL::SSL PkgConfig::lmdb)
# Asio 1.22 detects this only if a standard header was included first, so sources would mix operator new with free().
target_compile_definitions(neap_platform_real PUBLIC ASIO_HAS_STD_ALIGNED_ALLOC=1)
