include(GoogleTest)

add_library(neap_warnings INTERFACE)
target_compile_options(neap_warnings INTERFACE -Wall -Wextra -Wshadow -Wno-missing-field-initializers)

# neap_add_layer(<name> [SUBDIRECTORIES <directory>...] [USES <target>...] [PRIVATE_USES <target>...])
#
# Builds the sources in the current directory and in SUBDIRECTORIES as the library neap_<name>. The layer's headers
# are reachable, as "<name>/header.h", only through an include directory of its own, so including a header of a layer
# that is not in USES is a compile error.
function(neap_add_layer name)
  cmake_parse_arguments(PARSE_ARGV 1 layer "" "" "SUBDIRECTORIES;USES;PRIVATE_USES")
  set(include_root ${PROJECT_BINARY_DIR}/layers/${name})
  file(MAKE_DIRECTORY ${include_root})
  file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR} ${include_root}/${name} SYMBOLIC)
  list(TRANSFORM layer_SUBDIRECTORIES APPEND /*.cpp OUTPUT_VARIABLE subdirectory_patterns)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp ${subdirectory_patterns})
  add_library(neap_${name} STATIC ${sources})
  target_include_directories(neap_${name} PUBLIC $<BUILD_INTERFACE:${include_root}>)
  target_link_libraries(neap_${name} PUBLIC ${layer_USES} PRIVATE ${layer_PRIVATE_USES} neap_warnings)
endfunction()

# neap_add_test(<name> [USES <target>...])
#
# Builds the sources in the current directory as one GoogleTest executable and registers its tests with CTest.
function(neap_add_test name)
  cmake_parse_arguments(PARSE_ARGV 1 test "" "" "USES")
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name} ${sources})
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test_bin)
  target_link_libraries(${name} PRIVATE ${test_USES} GTest::gmock GTest::gtest_main neap_warnings)
  gtest_discover_tests(${name} DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)
endfunction()
