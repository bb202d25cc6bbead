find_package(GDAL REQUIRED)
neap_add_test(flood_test USES flood_tool neap_monitor GDAL::GDAL)
target_compile_definitions(flood_test PRIVATE FLOOD_MODULE="$<TARGET_FILE:flood_module>")
add_dependencies(flood_test flood_module)
