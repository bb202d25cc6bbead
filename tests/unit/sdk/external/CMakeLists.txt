# A user's project, with options that would break reproducibility if neap_add_module did not override them.
cmake_minimum_required(VERSION 3.25)
project(ExternalModules LANGUAGES CXX)

if(NEAP_SOURCE_DIRECTORY)
  add_subdirectory(${NEAP_SOURCE_DIRECTORY} neap)
else()
  find_package(Neap 0.1 REQUIRED)
endif()

set(CMAKE_CXX_FLAGS "-Ofast -ffast-math -march=native -mavx2 -mfma")
add_compile_options(-O3 -ffp-contract=off -Ofast -ffp-contract=fast -freciprocal-math)

set(sources ../../../modules/sdk)
foreach(name IN ITEMS arithmetic complex_product variants)
  neap_add_module(${name} SOURCES ${sources}/${name}.cpp OUTPUT_NAME sdk_${name})
endforeach()
neap_add_module(sdk_unequal_variants SOURCES ${sources}/variants.cpp DEFINITIONS UNEQUAL_VARIANTS)

add_library(clock_library STATIC EXCLUDE_FROM_ALL ${sources}/timestamp_counter.cpp)
set_target_properties(clock_library PROPERTIES POSITION_INDEPENDENT_CODE ON)
target_link_libraries(clock_library PRIVATE Neap::sdk)
file(TOUCH ${PROJECT_BINARY_DIR}/empty.cpp)
neap_add_module(with_clock_library SOURCES ${PROJECT_BINARY_DIR}/empty.cpp)
set_target_properties(with_clock_library PROPERTIES EXCLUDE_FROM_ALL ON)
target_link_libraries(with_clock_library PRIVATE clock_library)

add_executable(native_math ${sources}/native_math.cpp)
neap_use_reproducible_math(native_math)
