# protocol.h describes how these parts work together. The same relative paths hold in the build tree and in a package.
neap_add_layer(command USES neap_base Neap::sdk)

set(NEAP_MODULE_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/neap)
neap_add_module(command_module OUTPUT_NAME commands SOURCES module/run_commands.cpp
                INCLUDE_DIRECTORIES ${PROJECT_BINARY_DIR}/layers/command ${PROJECT_BINARY_DIR}/layers/task
                OPTIONS -Wall -Wextra -Wshadow -Wno-missing-field-initializers)

add_library(neap_pinning MODULE pinning/clock.cpp pinning/machine.cpp)
target_compile_options(neap_pinning PRIVATE -fno-sanitize=all -fno-exceptions -fno-threadsafe-statics)
target_link_options(neap_pinning PRIVATE -fno-sanitize=all LINKER:--as-needed)
target_link_libraries(neap_pinning PRIVATE neap_warnings)
set_target_properties(neap_pinning PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${NEAP_MODULE_OUTPUT_DIRECTORY})

file(GLOB runner_sources CONFIGURE_DEPENDS runner/*.cpp)
add_executable(neap-runner ${runner_sources})
target_link_libraries(neap-runner PRIVATE neap_command neap_worker_pool neap_worker_ring absl::strings
                                          PkgConfig::seccomp neap_warnings)
target_link_options(neap-runner PRIVATE LINKER:--as-needed)

add_subdirectory(client)
add_dependencies(neap_command_client command_module neap_pinning neap-runner)

foreach(component IN ITEMS "" "COMPONENT;wheel;EXCLUDE_FROM_ALL")
  install(TARGETS neap-runner ${component})
  install(TARGETS command_module neap_pinning DESTINATION lib/neap ${component})
endforeach()
