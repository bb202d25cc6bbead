find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

neap_add_layer(faults USES neap_simulation_support neap_history PRIVATE_USES neap_miscomputation)
target_include_directories(neap_faults PRIVATE ${PROJECT_SOURCE_DIR}/tests/modules/dataflow
                                               ${PROJECT_SOURCE_DIR}/tests/modules/faults)
add_custom_target(fault_modules)
add_dependencies(fault_modules accumulation_rounds contended_writers fibonacci fused_ring hot_items invalid_programs named_item_programs named_operations racy_accesses
                 random_program stencil varying_fan_out)
add_dependencies(fault_modules account_transfers checked_values contended_arrays element_reuse fast_producer hashed_ring job_queue long_chains memory_load mixed_rounds transaction_cases)
add_dependencies(fault_modules cholesky read_shapes)
add_dependencies(neap_faults fault_modules)

add_subdirectory(runner)
add_subdirectory(directed)
