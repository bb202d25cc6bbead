neap_add_module(named_item_tasks SOURCES named_item_tasks.cpp OPTIONS -Wall -Wextra -Wshadow)
neap_add_module(parallel_ring SOURCES parallel_ring.cpp OPTIONS -Wall -Wextra -Wshadow)
neap_add_module(version_readers SOURCES version_readers.cpp OPTIONS -Wall -Wextra -Wshadow)
