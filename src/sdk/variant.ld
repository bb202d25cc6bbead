/* Partial link of one variant. The dynamic loader would run .init_array and .fini_array on any CPU, so the
   initializers move to a section that variant.cpp runs. C++ destructors use __cxa_atexit, not .fini_array. */
SECTIONS {
  .data.rel.ro.neap_initializers 0 : ALIGN(8) {
    neap_initializers_begin = .;
    KEEP(*(SORT_BY_INIT_PRIORITY(.init_array.*)))
    KEEP(*(.init_array))
    neap_initializers_end = .;
  }
  /DISCARD/ : { *(.fini_array .fini_array.*) }
}
