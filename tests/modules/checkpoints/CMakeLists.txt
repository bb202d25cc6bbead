neap_add_module(long_chains SOURCES long_chains.cpp OPTIONS -Wall -Wextra -Wshadow)
