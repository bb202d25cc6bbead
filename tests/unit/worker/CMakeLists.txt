neap_add_test(worker_test USES neap_worker_pool neap_worker_ring neap_module_inspection neap_platform_simulation)
target_compile_definitions(worker_test PRIVATE FIBONACCI_MODULE="$<TARGET_FILE:fibonacci>")
add_dependencies(worker_test fibonacci)

add_executable(worker_benchmark benchmark/worker_benchmark.cpp)
set_target_properties(worker_benchmark PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test_bin)
target_link_libraries(worker_benchmark PRIVATE neap_worker_pool neap_warnings)

foreach(target IN ITEMS worker_test worker_benchmark)
  target_include_directories(${target} PRIVATE . ${PROJECT_SOURCE_DIR}/tests/modules/worker)
  target_compile_definitions(${target} PRIVATE MODULE_DIRECTORY="${PROJECT_BINARY_DIR}/tests/modules/worker"
                                               WORKER_EXECUTABLE="$<TARGET_FILE:neap-worker>")
  add_dependencies(${target} worker_test_modules)
endforeach()
