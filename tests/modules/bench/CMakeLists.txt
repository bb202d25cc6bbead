neap_add_module(wrong_bench_answer SOURCES wrong_bench_answer.cpp OPTIONS -Wall -Wextra -Wshadow)
