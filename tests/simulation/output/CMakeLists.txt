neap_add_test(output_simulation_test USES neap_simulation_support)
target_include_directories(output_simulation_test PRIVATE ../checkpoints ../dataflow)
target_compile_definitions(output_simulation_test PRIVATE NEAP_MODULE_DIRECTORY="${PROJECT_BINARY_DIR}/modules")
add_dependencies(output_simulation_test large_values)
