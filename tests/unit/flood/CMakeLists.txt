find_package(GDAL REQUIRED)
neap_add_test(flood_test USES flood_tool GDAL::GDAL)
