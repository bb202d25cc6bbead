# cmake -DBINARY=<object or module> -P check_instructions.cmake
#
# Deletes BINARY and fails if it has an instruction whose result depends on the time or on the CPU model, which the sandbox
# cannot trap. Otherwise sets `disassembly`.
execute_process(COMMAND objdump --disassemble --no-show-raw-insn ${BINARY} OUTPUT_VARIABLE disassembly
                COMMAND_ERROR_IS_FATAL ANY)
set(machine_state "rdtscp?|rdrand|rdseed|rdpid|rdpmc|rdpru|cpuid|xgetbv|lsl|sgdt|sidt")
set(approximations "v?rcp[ps]s|v?rsqrt[ps]s|vrcp14..|vrsqrt14..|fsin|fcos|fsincos|fptan|fpatan|f2xm1|fyl2x|fyl2xp1")
if(disassembly MATCHES "\t(${machine_state}|${approximations})[ \n]")
  file(REMOVE ${BINARY})
  message(FATAL_ERROR "The module contains ${CMAKE_MATCH_1}, whose result differs between runs or between machines.")
endif()
