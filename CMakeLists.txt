cmake_minimum_required(VERSION 3.25)
project(Neap VERSION 0.8.0 LANGUAGES C CXX)

# add_subdirectory and FetchContent provide only the SDK.
if(NOT PROJECT_IS_TOP_LEVEL)
  add_subdirectory(src/sdk)
  return()
endif()

enable_language(Fortran)
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(NEAP_MODULE_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/modules)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()

include(cmake/Dependencies.cmake)
include(cmake/Layers.cmake)
include(cmake/Sanitizers.cmake)
enable_testing()

foreach(directory IN ITEMS src/sdk src/base src/parameters src/platform src/transfer src/membership src/replication
                           src/task src/store src/memory src/checkpoint src/program src/catalog src/repetition
                           src/execution src/placement src/scheduler src/worker src/client
                           src/command src/site src/monitor src/cli python examples apps/flood bench tests packaging)
  if(EXISTS ${PROJECT_SOURCE_DIR}/${directory}/CMakeLists.txt)
    add_subdirectory(${directory})
  endif()
endforeach()
