neap_add_module(patterned_item SOURCES patterned_item.cpp OPTIONS -Wall -Wextra -Wshadow)
