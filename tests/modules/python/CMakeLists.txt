neap_add_module(array_actions SOURCES array_actions.cpp OPTIONS -Wall -Wextra -Wshadow)
