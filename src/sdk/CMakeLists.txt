include(GNUInstallDirs)
include(CMakePackageConfigHelpers)
include(${PROJECT_SOURCE_DIR}/cmake/NeapModule.cmake)

# musl's math functions use only SSE2 arithmetic, whereas glibc selects an implementation by CPU. The partial link
# copies just those functions out of musl's libc.a.
find_file(NEAP_MUSL_ARCHIVE libc.a PATHS /usr/lib/x86_64-linux-musl NO_DEFAULT_PATH REQUIRED
          DOC "musl's libc.a (Debian package musl-dev)")
neap_get_math_functions(inexact_functions exact_functions)
set(undefined_options ${inexact_functions} ${exact_functions})
list(TRANSFORM undefined_options PREPEND --undefined=)
set(math_object ${CMAKE_CURRENT_BINARY_DIR}/math.o)
# --wrap keeps musl's stack protector, and with it musl's thread setup, out of the object.
execute_process(COMMAND ${CMAKE_LINKER} -r --unique=.text* --strip-debug --wrap=__stack_chk_fail ${undefined_options}
                        ${NEAP_MUSL_ARCHIVE} -o ${math_object}.new COMMAND_ERROR_IS_FATAL ANY)
execute_process(COMMAND ${CMAKE_OBJCOPY} --redefine-sym __wrap___stack_chk_fail=__stack_chk_fail ${math_object}.new
                COMMAND_ERROR_IS_FATAL ANY)
file(COPY_FILE ${math_object}.new ${math_object} ONLY_IF_DIFFERENT)

add_library(neap_sdk INTERFACE)
add_library(Neap::sdk ALIAS neap_sdk)
target_compile_features(neap_sdk INTERFACE cxx_std_20)
target_include_directories(neap_sdk INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                              $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
set_target_properties(neap_sdk PROPERTIES EXPORT_NAME sdk NEAP_SUPPORT_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}
                                          NEAP_MATH_OBJECT ${math_object})

if(PROJECT_IS_TOP_LEVEL)
  set(package_directory lib/cmake/Neap)
  write_basic_package_version_file(NeapConfigVersion.cmake COMPATIBILITY SameMinorVersion)
  install(TARGETS neap_sdk EXPORT NeapTargets)
  install(EXPORT NeapTargets NAMESPACE Neap:: DESTINATION ${package_directory})
  install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/neap TYPE INCLUDE)
  install(FILES ${PROJECT_SOURCE_DIR}/cmake/NeapConfig.cmake ${PROJECT_SOURCE_DIR}/cmake/NeapMath.cmake
                ${PROJECT_SOURCE_DIR}/cmake/NeapModule.cmake ${CMAKE_CURRENT_BINARY_DIR}/NeapConfigVersion.cmake
          DESTINATION ${package_directory})
  install(FILES dispatch.cpp exports.map variant.cpp variant.ld ${math_object} DESTINATION ${package_directory}/support)
  install(FILES /usr/share/doc/musl/copyright DESTINATION ${package_directory}/support RENAME math.copyright)
endif()
