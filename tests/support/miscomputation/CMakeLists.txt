neap_add_layer(miscomputation USES neap_task)

# A neap-worker that computes wrongly: the linker routes its calls of TaskRunner::add_run_time through a wrapper.
add_executable(miscomputing_worker worker/result_hook.cpp)
set_target_properties(miscomputing_worker PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test_bin)
target_link_libraries(miscomputing_worker PRIVATE neap_worker_process neap_miscomputation neap_warnings)
set(hooked_symbol _ZN4neap10TaskRunner12add_run_timeERSt7variantIJNS_10TaskResultENS_13AccessRequestEEEm)
target_compile_definitions(miscomputing_worker PRIVATE HOOKED_SYMBOL="${hooked_symbol}")
target_link_options(miscomputing_worker PRIVATE LINKER:--wrap=${hooked_symbol})
