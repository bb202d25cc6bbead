set(Boost_USE_STATIC_LIBS ON)
find_package(Boost REQUIRED COMPONENTS context)

add_subdirectory(inspection)
neap_add_layer(worker USES neap_task neap_platform Boost::context PRIVATE_USES neap_module_inspection)
add_subdirectory(ring)
add_subdirectory(pool)
add_subdirectory(process)
