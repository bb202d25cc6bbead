find_package(CLI11 REQUIRED)
find_package(tomlplusplus REQUIRED)

neap_add_layer(cli
  USES neap_monitor neap_platform_real absl::time
  PRIVATE_USES neap_command_client neap_supervisor absl::strings CLI11::CLI11 tomlplusplus::tomlplusplus)

target_compile_definitions(neap_cli PRIVATE NEAP_VERSION="${PROJECT_VERSION}")

add_executable(neap main/main.cpp)
target_link_libraries(neap PRIVATE neap_cli neap_warnings)
# A sanitizer brings its own allocator.
if(NOT NEAP_SANITIZERS)
  pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
  target_link_libraries(neap PRIVATE PkgConfig::jemalloc)
  target_link_options(neap PRIVATE LINKER:--export-dynamic-symbol=malloc_conf)
endif()
add_dependencies(neap neap-worker)
set_target_properties(neap PROPERTIES INSTALL_RPATH $ORIGIN/../lib)
install(TARGETS neap)
