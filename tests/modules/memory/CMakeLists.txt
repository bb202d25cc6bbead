neap_add_module(memory_load SOURCES memory_load.cpp OPTIONS -Wall -Wextra -Wshadow)
neap_add_module(element_reuse SOURCES element_reuse.cpp OPTIONS -Wall -Wextra -Wshadow)
neap_add_module(fast_producer SOURCES fast_producer.cpp OPTIONS -Wall -Wextra -Wshadow)
neap_add_module(partial_reads SOURCES partial_reads.cpp OPTIONS -Wall -Wextra -Wshadow)
