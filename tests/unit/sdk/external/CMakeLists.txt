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

add_executable(native_math ${sources}/native_math.cpp)
neap_use_reproducible_math(native_math)
