neap_add_module(memory_load SOURCES memory_load.cpp OPTIONS -Wall -Wextra -Wshadow)
