neap_add_module(hashing_tasks SOURCES hashing_tasks.cpp)
