# Its header is reachable as "worker/inspection/module_inspection.h" without the rest of the worker layer.
set(include_root ${PROJECT_BINARY_DIR}/layers/module_inspection)
file(MAKE_DIRECTORY ${include_root}/worker)
file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR} ${include_root}/worker/inspection SYMBOLIC)
neap_add_layer(module_inspection)
