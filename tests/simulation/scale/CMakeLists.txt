neap_add_test(scale_simulation_test USES neap_simulation_support)
target_include_directories(scale_simulation_test
                           PRIVATE ${PROJECT_SOURCE_DIR}/tests/simulation/dataflow ${PROJECT_SOURCE_DIR}/bench)
target_compile_definitions(scale_simulation_test PRIVATE NEAP_MODULE_DIRECTORY="${PROJECT_BINARY_DIR}/modules"
                           NEAP_BENCH_MODULE_PATH="${PROJECT_BINARY_DIR}/lib/neap/bench.so")
add_dependencies(scale_simulation_test input_scan fan_out grid_stencil storm_ensemble bench_module)
add_dependencies(scale_simulation_test memory_load keyed_shapes wavefront shuffle pipeline hashing_tasks)
