neap_add_module(echo_inputs SOURCES echo_inputs.cpp OPTIONS -Wall -Wextra -Wshadow)
neap_add_module(read_data_set SOURCES read_data_set.cpp OPTIONS -Wall -Wextra -Wshadow)
