neap_add_layer(task USES neap_base)
# -O2 does not vectorize the operators.
set_source_files_properties(delta_operator.cpp PROPERTIES COMPILE_OPTIONS -O3)
