file(GLOB sources CONFIGURE_DEPENDS native/*.cpp)
add_library(neap_python MODULE ${sources})
target_link_libraries(neap_python PRIVATE neap_command_client neap_monitor neap_warnings)
target_link_options(neap_python PRIVATE LINKER:--as-needed,--no-undefined
                                        LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/native/exports.map)
target_compile_definitions(neap_python PRIVATE NEAP_VERSION="${PROJECT_VERSION}")
add_dependencies(neap_python neap-worker)

# The package in the build tree, for PYTHONPATH. The wheel has the same layout.
set(package_directory ${CMAKE_CURRENT_BINARY_DIR}/neap)
set_target_properties(neap_python PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${package_directory}/_runtime/lib)
file(MAKE_DIRECTORY ${package_directory})
file(GLOB package_files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/neap neap/*.py neap/py.typed)
foreach(name IN LISTS package_files)
  file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR}/neap/${name} ${package_directory}/${name} SYMBOLIC)
endforeach()

install(TARGETS neap_python neap_client_library LIBRARY DESTINATION lib COMPONENT wheel EXCLUDE_FROM_ALL NAMELINK_SKIP)
install(TARGETS neap-worker COMPONENT wheel EXCLUDE_FROM_ALL)
