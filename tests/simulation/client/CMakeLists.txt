neap_add_test(client_simulation_test USES neap_simulation_support)
add_dependencies(client_simulation_test fibonacci echo_inputs)
target_compile_definitions(client_simulation_test PRIVATE FIBONACCI_MODULE="$<TARGET_FILE:fibonacci>"
                           ECHO_INPUTS_MODULE="$<TARGET_FILE:echo_inputs>")
