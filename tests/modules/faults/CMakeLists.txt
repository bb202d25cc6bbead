foreach(module IN ITEMS account_transfers accumulation_rounds contended_arrays hot_items mixed_rounds named_operations racy_accesses rewritten_table varying_fan_out)
  neap_add_module(${module} SOURCES ${module}.cpp INCLUDE_DIRECTORIES ${PROJECT_SOURCE_DIR}/tests/modules/dataflow)
endforeach()
