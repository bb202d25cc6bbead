neap_add_test(client_test USES Neap::client neap_daemon neap_platform_real neap_simulation_support)
add_dependencies(client_test echo_inputs)
target_compile_definitions(client_test PRIVATE ECHO_MODULE="$<TARGET_FILE:echo_inputs>")
