neap_add_module(impure_leaves SOURCES impure_leaves.cpp)
neap_add_module(slow_loading SOURCES slow_loading.cpp)
neap_add_module(checked_values SOURCES checked_values.cpp)
neap_add_module(impure_ranges SOURCES impure_ranges.cpp)
