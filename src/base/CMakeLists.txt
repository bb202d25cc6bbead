neap_add_layer(base
  USES absl::btree absl::flat_hash_map absl::flat_hash_set absl::node_hash_map absl::inlined_vector absl::hash
       absl::any_invocable cereal::cereal fmt::fmt spdlog::spdlog
  PRIVATE_USES OpenSSL::Crypto PkgConfig::xxhash)
target_include_directories(neap_base PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
