neap_add_module(hashing_tasks SOURCES hashing_tasks.cpp)
neap_add_module(many_tokens SOURCES many_tokens.cpp)
