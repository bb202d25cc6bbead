include(GNUInstallDirs)
include(CMakePackageConfigHelpers)
include(${PROJECT_SOURCE_DIR}/cmake/NeapModule.cmake)

set(math_directory ${CMAKE_CURRENT_BINARY_DIR}/math)
include(generate_math.cmake)

add_library(neap_sdk INTERFACE)
add_library(Neap::sdk ALIAS neap_sdk)
target_compile_features(neap_sdk INTERFACE cxx_std_20)
target_include_directories(neap_sdk INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                              $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
set_target_properties(neap_sdk PROPERTIES EXPORT_NAME sdk NEAP_SUPPORT_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}
                                          NEAP_MATH_DIRECTORY ${math_directory})

if(PROJECT_IS_TOP_LEVEL)
  add_library(neap_sdk_fma OBJECT EXCLUDE_FROM_ALL fma.cpp) # Gives clang-tidy a compile command.
  set(package_directory lib/cmake/Neap)
  # Programs written for an earlier 0.x release build with this one.
  write_basic_package_version_file(NeapConfigVersion.cmake COMPATIBILITY SameMajorVersion)
  install(TARGETS neap_sdk EXPORT NeapTargets)
  install(EXPORT NeapTargets NAMESPACE Neap:: DESTINATION ${package_directory})
  install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/neap TYPE INCLUDE)
  install(FILES ${PROJECT_SOURCE_DIR}/cmake/NeapConfig.cmake ${PROJECT_SOURCE_DIR}/cmake/NeapMath.cmake
                ${PROJECT_SOURCE_DIR}/cmake/NeapModule.cmake ${CMAKE_CURRENT_BINARY_DIR}/NeapConfigVersion.cmake
          DESTINATION ${package_directory})
  install(FILES check_instructions.cmake check_module.cmake dispatch.cpp exports.map fortran_runtime.cpp
                link_variant.cmake variant.cpp variant.ld
                ${math_directory}/math.o ${math_directory}/opaque_math.h DESTINATION ${package_directory}/support)
  install(FILES /usr/share/doc/musl/copyright DESTINATION ${package_directory}/support RENAME math.copyright)
endif()
