neap_add_test(store_simulation_test USES neap_simulation_support)
add_dependencies(store_simulation_test echo_inputs read_data_set named_item_programs)
target_compile_definitions(store_simulation_test PRIVATE ECHO_INPUTS_MODULE="$<TARGET_FILE:echo_inputs>"
                           READ_DATA_SET_MODULE="$<TARGET_FILE:read_data_set>"
                           NAMED_ITEM_MODULE="$<TARGET_FILE:named_item_programs>")
