find_package(nlohmann_json REQUIRED)

neap_add_layer(history PRIVATE_USES nlohmann_json::nlohmann_json)

add_executable(check_history command/main.cpp)
set_target_properties(check_history PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test_bin)
target_link_libraries(check_history PRIVATE neap_history neap_warnings)
