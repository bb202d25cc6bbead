# model/ defines the workloads, module/ runs them as a Neap program, and driver/ is neap-bench, which `neap bench` runs.
find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

file(GLOB module_sources CONFIGURE_DEPENDS module/*.cpp)
file(GLOB driver_sources CONFIGURE_DEPENDS driver/*.cpp)

# The same relative path holds in the build tree and in an installation.
set(module_directory lib/neap)
set(NEAP_MODULE_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/${module_directory})
neap_add_module(bench_module OUTPUT_NAME bench SOURCES ${module_sources} INCLUDE_DIRECTORIES ${CMAKE_CURRENT_SOURCE_DIR}
                OPTIONS $<TARGET_PROPERTY:neap_warnings,INTERFACE_COMPILE_OPTIONS>)

add_executable(neap-bench ${driver_sources})
target_include_directories(neap-bench PRIVATE ${CMAKE_CURRENT_SOURCE_DIR} ${PROJECT_SOURCE_DIR}/examples)
target_compile_definitions(neap-bench PRIVATE BENCH_MODULE_PATH="${module_directory}/bench.so")
# The sequential programs have the module's arithmetic and optimization level in every build type. Without
# aligned loops, the time of a kernel changes by half with its address (journal/native-peers.md).
set_source_files_properties(driver/sequential.cpp driver/sequential_examples.cpp peers/kernels.cpp
                            PROPERTIES COMPILE_OPTIONS "-O3;-falign-loops=64;-ffp-contract=off;-fno-sanitize=all")
target_link_libraries(neap-bench PRIVATE neap_cli neap_daemon Neap::sdk absl::strings CLI11::CLI11 neap_warnings)
add_dependencies(neap-bench bench_module cholesky kmeans pipeline river shuffle wavefront)
add_dependencies(neap neap-bench)
set_target_properties(neap-bench PROPERTIES INSTALL_RPATH $ORIGIN/../lib)

# The task bodies that the drivers in peers/ load.
add_library(peer_kernels MODULE peers/kernels.cpp driver/sequential.cpp driver/timing.cpp)
target_include_directories(peer_kernels PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(peer_kernels PRIVATE neap_cli neap_warnings)

add_subdirectory(peers/native)

install(TARGETS neap-bench)
install(TARGETS bench_module LIBRARY DESTINATION ${module_directory})
