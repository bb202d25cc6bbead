neap_add_layer(command_client USES neap_command Neap::client PRIVATE_USES absl::strings ${CMAKE_DL_LIBS})
