neap_add_layer(platform USES neap_base neap_parameters)
add_subdirectory(real)
add_subdirectory(simulation)
