# cmake -DBINARY=<module> -P check_module.cmake
#
# Deletes BINARY and fails if a site would refuse its libraries, or if it fails check_instructions.cmake.
include(${CMAKE_CURRENT_LIST_DIR}/check_instructions.cmake)

execute_process(COMMAND objdump --private-headers ${BINARY} OUTPUT_VARIABLE headers COMMAND_ERROR_IS_FATAL ANY)
string(REGEX MATCHALL "NEEDED +[^\n]+" libraries "${headers}")
list(TRANSFORM libraries REPLACE "NEEDED +" "")
# The same list as in module_inspection.cpp.
list(FILTER libraries EXCLUDE REGEX "^(ld-linux-x86-64|libc|libm|libgcc_s|libstdc\\+\\+|libasan|libubsan)\\.so")
if(libraries)
  file(REMOVE ${BINARY})
  set(advice "Link it statically, from an archive that was compiled with -fPIC.")
  if(libraries MATCHES "libgfortran")
    set(advice "List the Fortran files in SOURCES of neap_add_module, which links their runtime statically.")
  endif()
  list(JOIN libraries ", " libraries)
  message(FATAL_ERROR "The module needs ${libraries}, but a site provides only libc, libstdc++ and libgcc_s. ${advice}")
endif()
