neap_add_module(named_item_tasks SOURCES named_item_tasks.cpp OPTIONS -Wall -Wextra -Wshadow)
