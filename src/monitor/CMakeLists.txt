find_package(nlohmann_json REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)

neap_add_layer(monitor
  USES Neap::client neap_platform nlohmann_json::nlohmann_json
  PRIVATE_USES neap_platform_real absl::strings absl::time OpenSSL::Crypto PkgConfig::httplib)

foreach(extension IN ITEMS html css js)
  file(READ assets/dashboard.${extension} ${extension})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS assets/dashboard.${extension})
endforeach()
configure_file(assets/assets.h.in assets.h @ONLY)
target_include_directories(neap_monitor PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
