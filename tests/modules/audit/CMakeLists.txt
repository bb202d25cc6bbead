neap_add_module(impure_leaves SOURCES impure_leaves.cpp)
