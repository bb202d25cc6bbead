neap_add_module(long_chains SOURCES long_chains.cpp OPTIONS -Wall -Wextra -Wshadow)
neap_add_module(large_values SOURCES large_values.cpp OPTIONS -Wall -Wextra -Wshadow)
