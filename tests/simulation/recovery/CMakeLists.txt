neap_add_test(recovery_simulation_test USES neap_simulation_support)
target_include_directories(recovery_simulation_test PRIVATE ../dataflow ../../unit/memory)
target_compile_definitions(recovery_simulation_test PRIVATE NEAP_MODULE_DIRECTORY="${PROJECT_BINARY_DIR}/modules")
add_dependencies(recovery_simulation_test echo_inputs fibonacci named_item_programs)
