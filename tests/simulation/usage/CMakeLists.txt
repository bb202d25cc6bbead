neap_add_test(usage_simulation_test USES neap_simulation_support)
target_include_directories(usage_simulation_test PRIVATE ../checkpoints ../dataflow)
target_compile_definitions(usage_simulation_test PRIVATE NEAP_MODULE_DIRECTORY="${PROJECT_BINARY_DIR}/modules")
add_dependencies(usage_simulation_test long_chains)
