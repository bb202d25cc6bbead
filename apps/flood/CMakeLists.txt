# model/ is the numerical model, module/ runs it as a Neap program, and tool/ has the files and the sequential driver.
find_package(CLI11 REQUIRED)
find_package(GDAL REQUIRED)
find_package(ICU REQUIRED uc)
find_package(nlohmann_json REQUIRED)
find_package(tomlplusplus REQUIRED)
pkg_check_modules(hdf5 REQUIRED IMPORTED_TARGET hdf5)
pkg_check_modules(tiff_output REQUIRED IMPORTED_TARGET libdeflate libtiff-4>=4.5)

file(GLOB model_sources CONFIGURE_DEPENDS model/*.cpp)
file(GLOB module_sources CONFIGURE_DEPENDS module/*.cpp)
file(GLOB tool_sources CONFIGURE_DEPENDS tool/*.cpp)

# Without these, g++ compiles each float minimum or maximum to a comparison and a blend. The kernels compute no NaN or
# infinity, and the sign of a zero discharge never reaches a depth. Instruction scheduling gains 2%.
set_source_files_properties(model/row_kernels.cpp PROPERTIES COMPILE_OPTIONS
                            "-ffinite-math-only;-fno-signed-zeros;$<$<CXX_COMPILER_ID:GNU>:-fschedule-insns>")

# The same relative path holds in the build tree and in an installation.
set(module_directory lib/neap)
set(NEAP_MODULE_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/${module_directory})
neap_add_module(flood_module OUTPUT_NAME flood SOURCES ${model_sources} ${module_sources}
                INCLUDE_DIRECTORIES ${CMAKE_CURRENT_SOURCE_DIR}
                OPTIONS $<TARGET_PROPERTY:neap_warnings,INTERFACE_COMPILE_OPTIONS>)

# The sequential driver has the module's arithmetic.
add_library(flood_options INTERFACE)
target_include_directories(flood_options INTERFACE ${CMAKE_CURRENT_SOURCE_DIR})
target_compile_options(flood_options INTERFACE -ffp-contract=off -fno-math-errno -fno-trapping-math)
target_link_libraries(flood_options INTERFACE neap_warnings)

add_library(flood_tool STATIC ${model_sources} ${tool_sources})
target_link_libraries(flood_tool PUBLIC flood_options Neap::client fmt::fmt absl::time
                      PRIVATE Neap::sdk GDAL::GDAL ICU::uc absl::strings nlohmann_json::nlohmann_json
                              PkgConfig::hdf5 PkgConfig::seccomp PkgConfig::tiff_output tomlplusplus::tomlplusplus
                              Threads::Threads)

function(flood_add_kernel_variant level table_name)
  add_library(flood_kernels_${level} OBJECT model/row_kernels.cpp)
  target_compile_definitions(flood_kernels_${level} PRIVATE FLOOD_KERNELS=${table_name})
  target_compile_options(flood_kernels_${level} PRIVATE -O3 -march=x86-64-${level})
  target_link_libraries(flood_kernels_${level} PRIVATE flood_options)
  set_target_properties(flood_kernels_${level} PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
  target_sources(flood_tool PRIVATE $<TARGET_OBJECTS:flood_kernels_${level}>)
endfunction()
flood_add_kernel_variant(v3 kAvx2Kernels)
flood_add_kernel_variant(v4 kAvx512Kernels)

add_executable(neap-flood main.cpp invalid_command.cpp)
target_compile_definitions(neap-flood PRIVATE FLOOD_MODULE_PATH="${module_directory}/flood.so"
                                              FLOOD_VERSION="${PROJECT_VERSION}")
target_link_libraries(neap-flood PRIVATE flood_tool CLI11::CLI11 nlohmann_json::nlohmann_json)
add_dependencies(neap-flood flood_module)
set_target_properties(neap-flood PROPERTIES INSTALL_RPATH "$ORIGIN/../lib")

install(TARGETS neap-flood RUNTIME DESTINATION bin)
install(TARGETS flood_module LIBRARY DESTINATION ${module_directory})
install(DIRECTORY ${PROJECT_SOURCE_DIR}/examples/flood DESTINATION share/neap/examples)
