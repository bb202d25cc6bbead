set(warnings -Wall -Wextra -Wshadow)
neap_add_module(sdk_features SOURCES features.cpp frame_cases.cpp item_cases.cpp OPTIONS ${warnings})
neap_add_module(sdk_arithmetic SOURCES arithmetic.cpp OPTIONS ${warnings})
neap_add_module(sdk_complex_product SOURCES complex_product.cpp OPTIONS ${warnings})
neap_add_module(sdk_variants SOURCES variants.cpp OPTIONS ${warnings})
neap_add_module(sdk_unequal_variants SOURCES variants.cpp DEFINITIONS UNEQUAL_VARIANTS OPTIONS ${warnings})

add_executable(sdk_native_math native_math.cpp)
set_target_properties(sdk_native_math PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test_bin)
neap_use_reproducible_math(sdk_native_math)
add_test(NAME SdkNativeMath.LinksStatically COMMAND sdk_native_math)

add_library(sdk_timestamp_counter OBJECT timestamp_counter.cpp)
target_link_libraries(sdk_timestamp_counter PRIVATE Neap::sdk)
target_compile_options(sdk_timestamp_counter PRIVATE -fno-lto)
add_test(NAME SdkLinkError.timestamp_counter
         COMMAND ${CMAKE_COMMAND} -DLEVEL=v1 -DINPUTS=$<TARGET_OBJECTS:sdk_timestamp_counter> -DOUTPUT=refused.o
                 -P ${PROJECT_SOURCE_DIR}/src/sdk/link_variant.cmake)
set_tests_properties(SdkLinkError.timestamp_counter PROPERTIES PASS_REGULAR_EXPRESSION "module contains rdtsc")
