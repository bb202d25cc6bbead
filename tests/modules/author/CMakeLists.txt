add_library(faulty_arithmetic MODULE faulty_arithmetic.cpp)
set_target_properties(faulty_arithmetic PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test_bin)
neap_add_module(logging_tasks SOURCES logging_tasks.cpp OPTIONS -Wall -Wextra -Wshadow)
