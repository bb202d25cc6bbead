neap_add_test(sdk_test USES Neap::sdk ${CMAKE_DL_LIBS})
target_compile_definitions(sdk_test PRIVATE NEAP_MODULE_DIRECTORY="${NEAP_MODULE_OUTPUT_DIRECTORY}"
                                            NEAP_VARIANT_DIRECTORY="${PROJECT_BINARY_DIR}/tests/modules/sdk")
set_target_properties(sdk_test PROPERTIES ENABLE_EXPORTS ON)
add_dependencies(sdk_test fibonacci histogram stencil sdk_arithmetic sdk_complex_product sdk_features
                 sdk_fast_math_sum sdk_fused_products sdk_kernels sdk_nan_bits sdk_openmp_sum sdk_unequal_variants sdk_variants)

foreach(method IN ITEMS find_package add_subdirectory)
  add_test(NAME SdkExternalProject.${method}
           COMMAND ${CMAKE_COMMAND} -DMETHOD=${method} -DSOURCE_DIRECTORY=${PROJECT_SOURCE_DIR}
                   -DBINARY_DIRECTORY=${PROJECT_BINARY_DIR} -DTEST_EXECUTABLE=$<TARGET_FILE:sdk_test>
                   -P ${CMAKE_CURRENT_SOURCE_DIR}/external_test.cmake)
endforeach()

# Checks that the first compile error for `statement` is a static_assert that contains `expected_message`.
function(add_compile_error_test name statement expected_message)
  configure_file(misuse.cpp.in ${name}.cpp @ONLY)
  add_test(NAME SdkCompileError.${name} COMMAND ${CMAKE_CXX_COMPILER} -std=c++20 -fsyntax-only -Wfatal-errors
                                                -I${PROJECT_SOURCE_DIR}/include ${name}.cpp)
  set_tests_properties(SdkCompileError.${name} PROPERTIES
                       PASS_REGULAR_EXPRESSION "error: static.assert[^\n]*neap: [^\n]*${expected_message}")
endfunction()

add_compile_error_test(token_type "context.send(slot, 1.5)" "does not match the type of the slot")
add_compile_error_test(argument_type "context.spawn<take_int>(item)" "the argument does not match")
add_compile_error_test(item_type "context.spawn<take_read>(real_item)" "the argument does not match")
add_compile_error_test(result_slot_type "context.spawn<return_int>(neap::Slot<float>())" "returns T is a Slot<T>")
add_compile_error_test(too_few_arguments "context.spawn<take_int>()" "too few arguments")
add_compile_error_test(too_many_arguments "context.spawn<take_int>(1, 2)" "too many arguments")
add_compile_error_test(pointer "context.spawn<take_pointer>(nullptr)" "is not a value")
add_compile_error_test(reference "context.spawn<take_reference>(1)" "by value or const reference")
add_compile_error_test(access_as_slot "context.create_frame<take_read>()" "cannot be a slot")
add_compile_error_test(missing_slot_count "context.create_frame<take_tokens>()" "SlotCount")
add_compile_error_test(update_of_read "context.update<take_read>(item)" "first parameter of an update")
add_compile_error_test(real_sum "context.accumulate(real_item, 0, 1.0)" "RealSum")
add_compile_error_test(handle_in_output "context.emit_value(0, WithHandle())" "cannot be in output")
add_compile_error_test(reference_field "context.emit_value(0, WithReference{1, 2})" "cannot be a reference")
add_compile_error_test(handle_in_text "context.print(item)" "only strings and numbers")
add_compile_error_test(handle_in_named_item "context.get_named_item<neap::Item<int>>({})" "no padding or handles")
add_compile_error_test(padding_in_named_item "context.get_named_item<Padded>({})" "no padding or handles")
