neap_add_test(hot_items_simulation_test USES neap_simulation_support)
target_include_directories(hot_items_simulation_test
                           PRIVATE ${PROJECT_SOURCE_DIR}/tests/simulation/dataflow ${PROJECT_SOURCE_DIR}/bench)
target_compile_definitions(hot_items_simulation_test PRIVATE NEAP_MODULE_DIRECTORY="${PROJECT_BINARY_DIR}/lib/neap"
                                                             NEAP_TEST_MODULE_DIRECTORY="${PROJECT_BINARY_DIR}/modules")
add_dependencies(hot_items_simulation_test bench_module contended_arrays)
