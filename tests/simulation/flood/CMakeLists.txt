neap_add_test(flood_simulation_test USES neap_simulation_support flood_tool)
target_include_directories(flood_simulation_test
                           PRIVATE ${PROJECT_SOURCE_DIR}/tests/simulation/dataflow ${PROJECT_SOURCE_DIR}/tests/unit/flood)
target_compile_definitions(flood_simulation_test PRIVATE NEAP_MODULE_DIRECTORY="$<TARGET_FILE_DIR:flood_module>"
                                                         FLOOD_MODULE="$<TARGET_FILE:flood_module>")
add_dependencies(flood_simulation_test flood_module)
