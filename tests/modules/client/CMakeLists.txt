neap_add_module(echo_inputs SOURCES echo_inputs.cpp OPTIONS -Wall -Wextra -Wshadow)
