neap_add_test(formats_test USES neap_site neap_platform_real PkgConfig::lmdb)
target_compile_definitions(formats_test PRIVATE NEAP_GOLDEN_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/golden"
                                                NEAP_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
set_source_files_properties(client_abi_test.cpp PROPERTIES
  COMPILE_DEFINITIONS NEAP_CLIENT_SOVERSION=$<TARGET_PROPERTY:neap_client_library,SOVERSION>)
# Several record types are private members. Optimizing the encoders of all types would take minutes.
target_compile_options(formats_test PRIVATE -fno-access-control -O0)
add_custom_target(update_goldens COMMAND ${CMAKE_COMMAND} -E env NEAP_UPDATE_GOLDENS=1 $<TARGET_FILE:formats_test>
                                         --gtest_brief=1 DEPENDS formats_test)
