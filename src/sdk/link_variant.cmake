# cmake -DLEVEL=<v1|v3|v4> -DINPUTS=<objects> -DPREPROCESSED_SOURCES=<files> -DOUTPUT=<object> -P link_variant.cmake
#
# Links the objects of one variant into one, whose only global symbol is neap_get_variant_<LEVEL>. -d allocates COMMON
# blocks, so that they can be made local.
execute_process(COMMAND ld.bfd -r -d --force-group-allocation -T ${CMAKE_CURRENT_LIST_DIR}/variant.ld ${INPUTS}
                        -o ${OUTPUT}.partial COMMAND_ERROR_IS_FATAL ANY)
set(BINARY ${OUTPUT}.partial)
include(${CMAKE_CURRENT_LIST_DIR}/check_instructions.cmake)

# GCC 12.2 vectorizes alternating additions and subtractions of products, as in complex multiplication, with fused
# instructions despite -ffp-contract=off. They round differently, and AVX-512 code cannot be compiled without them.
set(symbol neap_get_variant_${LEVEL})
if(disassembly MATCHES "\t(vfmaddsub|vfmsubadd)")
  message(STATUS "Omitting ${OUTPUT} from its module: it contains ${CMAKE_MATCH_1}. CPUs will use a lower variant.")
  set(symbol neap_omitted_variant_${LEVEL})
endif()

# These pragmas and attributes override the arithmetic options, so results could depend on the vector width.
if(PREPROCESSED_SOURCES AND NOT LEVEL STREQUAL "v1")
  set(gcc_pattern "(GCC optimize|optimize_* *\\()[^)]*\"[^)]*(fast|-math|fp-contract|signed-zeros)")
  set(clang_pattern "^ *#pragma +(clang +(loop .*(vectorize|interleave)|fp )|STDC +FP_CONTRACT +(ON|DEFAULT)|float_control)")
  execute_process(COMMAND grep -a -E -h -o -m 1 -e ${gcc_pattern} -e ${clang_pattern} ${PREPROCESSED_SOURCES}
                  OUTPUT_VARIABLE override OUTPUT_STRIP_TRAILING_WHITESPACE RESULT_VARIABLE status)
  if(status EQUAL 0)
    message(STATUS "Omitting ${OUTPUT} from its module: its source has '${override}'. CPUs will use the x86-64 variant.")
    set(symbol neap_omitted_variant_${LEVEL})
  elseif(NOT status EQUAL 1)
    message(FATAL_ERROR "Cannot search ${PREPROCESSED_SOURCES}: ${status}")
  endif()
endif()

# These builtins execute cpuid in libgcc, which is linked later.
execute_process(COMMAND nm --undefined-only ${OUTPUT}.partial OUTPUT_VARIABLE imports COMMAND_ERROR_IS_FATAL ANY)
if(imports MATCHES " __cpu_(model|features2|indicator_init)\n")
  message(FATAL_ERROR "The module uses __builtin_cpu_supports or __builtin_cpu_is, whose result differs between machines.")
endif()

set(fortran_input_output "st_[a-z_]+|flush_i.|pause_[a-z]+")
set(fortran_machine_state "a?random_[a-z0-9_]+|[is]?rand|system[a-z0-9_]*|cpu_time_.|date_and_time|[de]time[a-z_]*|second[a-z_]*")
set(fortran_environment "get_command[a-z0-9_]*|get_environment[a-z0-9_]*|getenv|iargc|getarg_i.|execute_command[a-z0-9_]*")
if(imports MATCHES " _gfortran_(${fortran_input_output}|${fortran_machine_state}|${fortran_environment})\n")
  message(FATAL_ERROR "The module's Fortran code calls _gfortran_${CMAKE_MATCH_1}. A module has no I/O statements, random "
                      "numbers, clock or environment: pass such values as arguments of the kernel.")
endif()

# objcopy makes GNU unique symbols (inline variables, for example) local only if an earlier pass has weakened them.
execute_process(COMMAND nm ${OUTPUT}.partial COMMAND sed -n "s/.* u /--weaken-symbol=/p" OUTPUT_FILE ${OUTPUT}.options
                COMMAND_ERROR_IS_FATAL ANY)
execute_process(COMMAND objcopy @${OUTPUT}.options ${OUTPUT}.partial COMMAND_ERROR_IS_FATAL ANY)
execute_process(COMMAND objcopy --redefine-sym neap_get_variant=${symbol} --keep-global-symbol ${symbol}
                        ${OUTPUT}.partial ${OUTPUT} COMMAND_ERROR_IS_FATAL ANY)
file(REMOVE ${OUTPUT}.options ${OUTPUT}.partial)

execute_process(COMMAND nm --extern-only --defined-only ${OUTPUT} OUTPUT_VARIABLE globals COMMAND_ERROR_IS_FATAL ANY)
if(NOT globals MATCHES "^[0-9a-f]+ T ${symbol}\n$")
  file(REMOVE ${OUTPUT})
  message(FATAL_ERROR "objcopy left symbols other than ${symbol} global, so variants could share them. Use binutils "
                      "2.40 or later, or add -fno-gnu-unique to CMAKE_CXX_FLAGS.\n${globals}")
endif()
