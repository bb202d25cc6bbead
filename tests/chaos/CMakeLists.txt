find_package(nlohmann_json REQUIRED)

add_executable(chaos_workload workload/main.cpp workload/item_client.cpp workload/program_client.cpp)
set_target_properties(chaos_workload PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test_bin
                                                BUILD_RPATH_USE_ORIGIN ON)
target_include_directories(chaos_workload PRIVATE ../modules/dataflow)
target_link_libraries(chaos_workload PRIVATE Neap::client nlohmann_json::nlohmann_json neap_warnings)
add_dependencies(chaos_workload neap check_history named_item_tasks random_program)
