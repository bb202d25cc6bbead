add_library(neap_worker_process OBJECT main.cpp arithmetic_check.cpp command_loop.cpp command_runner.cpp
                           fault_handler.cpp module_allocator.cpp
                           mapping_hooks.cpp module_state.cpp perturbed_call.cpp runtime_hooks.cpp sandbox.cpp static_heap.cpp
                           stream_state.cpp thread_parker.cpp thread_team.cpp tracked_memory.cpp)
add_executable(neap-worker)
target_link_libraries(neap-worker PRIVATE neap_worker_process)
target_link_libraries(neap_worker_process PUBLIC neap_worker_ring PkgConfig::seccomp neap_warnings)
# Modules and libraries must find these replacements of library functions, and the last one.
foreach(symbol IN ITEMS malloc calloc realloc free memalign aligned_alloc posix_memalign sysconf pthread_once strtok
                        __cxa_guard_acquire __cxa_guard_release __cxa_guard_abort __cxa_atexit __cxa_thread_atexit
                        _ZNSt8ios_base15sync_with_stdioEb _ZNSt8ios_base6xallocEv
                        mmap mmap64 munmap mprotect madvise mremap gmtime localtime asctime ctime
                        neap_has_command_runner)
  target_link_options(neap-worker PRIVATE LINKER:--export-dynamic-symbol=${symbol})
endforeach()
# Each shared library adds to the time that a worker takes to start.
target_link_options(neap_worker_process INTERFACE LINKER:--as-needed)
# A sanitizer's runtime would make forbidden system calls inside the signal handlers.
set_source_files_properties(fault_handler.cpp PROPERTIES COMPILE_OPTIONS -fno-sanitize=all)
# The compiler must not turn the definition of calloc into a call of it, or assume that malloc ignores the variables.
set_source_files_properties(module_allocator.cpp PROPERTIES COMPILE_OPTIONS -fno-builtin)
# As in a module, the loops are vectorized and no operations are fused.
set_source_files_properties(arithmetic_check.cpp PROPERTIES COMPILE_OPTIONS "-O3;-ffp-contract=off;-fno-math-errno")
