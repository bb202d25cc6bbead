neap_add_module(impure_leaves SOURCES impure_leaves.cpp)
neap_add_module(slow_loading SOURCES slow_loading.cpp)
