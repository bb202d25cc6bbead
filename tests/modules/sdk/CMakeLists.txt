set(warnings -Wall -Wextra -Wshadow)
neap_add_module(sdk_features SOURCES features.cpp frame_cases.cpp item_cases.cpp OPTIONS ${warnings})
neap_add_module(sdk_arithmetic SOURCES arithmetic.cpp OPTIONS ${warnings})
neap_add_module(sdk_complex_product SOURCES complex_product.cpp OPTIONS ${warnings})
neap_add_module(sdk_fused_products SOURCES fused_products.cpp OPTIONS ${warnings})
neap_add_module(sdk_kernels SOURCES kernels.cpp c_kernel.c fortran_kernel.F90 fortran_state.f90 DEFINITIONS CALL_WEIGHT=10
                OPTIONS -Wall $<$<COMPILE_LANGUAGE:Fortran>:-fcheck=bounds>)
neap_add_module(sdk_nan_bits SOURCES nan_bits.cpp OPTIONS ${warnings})
neap_add_module(sdk_openmp_sum SOURCES reordered_sum.cpp OPTIONS -fopenmp-simd)
neap_add_module(sdk_fast_math_sum SOURCES reordered_sum.cpp DEFINITIONS USES_ATTRIBUTE OPTIONS ${warnings})
neap_add_module(sdk_variants SOURCES variants.cpp OPTIONS ${warnings})
neap_add_module(sdk_unequal_variants SOURCES variants.cpp DEFINITIONS UNEQUAL_VARIANTS OPTIONS ${warnings})

add_executable(sdk_native_math native_math.cpp)
set_target_properties(sdk_native_math PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test_bin)
neap_use_reproducible_math(sdk_native_math)
add_test(NAME SdkNativeMath.LinksStatically COMMAND sdk_native_math)

find_program(NEAP_CLANG clang++-16)
if(NEAP_CLANG)
  add_library(sdk_folded_calls OBJECT EXCLUDE_FROM_ALL folded_calls.cpp) # Gives clang-tidy a compile command.
  get_target_property(math_directory Neap::sdk NEAP_MATH_DIRECTORY)
  add_test(NAME SdkNativeMath.ClangFoldsNoCall
           COMMAND sh -c "\"$@\" -o folded_calls && ./folded_calls" sh ${NEAP_CLANG} -std=c++20 -O3 -fno-math-errno
                   -fno-builtin-log10f -include ${math_directory}/opaque_math.h
                   ${CMAKE_CURRENT_SOURCE_DIR}/folded_calls.cpp ${math_directory}/math.o)
endif()

# Checks that a variant compiled from <name>.cpp is refused with `expected_message`.
function(add_link_error_test name expected_message)
  add_library(sdk_${name} OBJECT ${name}.cpp)
  target_link_libraries(sdk_${name} PRIVATE Neap::sdk)
  target_compile_options(sdk_${name} PRIVATE -fno-lto)
  add_test(NAME SdkLinkError.${name}
           COMMAND ${CMAKE_COMMAND} -DLEVEL=v1 -DINPUTS=$<TARGET_OBJECTS:sdk_${name}> -DOUTPUT=refused_${name}.o
                   -P ${PROJECT_SOURCE_DIR}/src/sdk/link_variant.cmake)
  set_tests_properties(SdkLinkError.${name} PROPERTIES PASS_REGULAR_EXPRESSION ${expected_message})
endfunction()

add_link_error_test(timestamp_counter "module contains rdtsc")
add_link_error_test(cpu_features "module uses __builtin_cpu_supports")
