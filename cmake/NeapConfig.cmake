# find_package(Neap) provides neap_add_module() and the targets Neap::sdk (headers only) and Neap::client.
include(${CMAKE_CURRENT_LIST_DIR}/NeapTargets.cmake)
include(${CMAKE_CURRENT_LIST_DIR}/NeapModule.cmake)
set_target_properties(Neap::sdk PROPERTIES NEAP_SUPPORT_DIRECTORY ${CMAKE_CURRENT_LIST_DIR}/support
                                           NEAP_MATH_DIRECTORY ${CMAKE_CURRENT_LIST_DIR}/support)
