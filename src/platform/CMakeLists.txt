neap_add_layer(platform USES neap_base)
add_subdirectory(real)
add_subdirectory(simulation)
