# neap_add_module(<target> SOURCES <file>... [INCLUDE_DIRECTORIES <directory>...] [DEFINITIONS <definition>...]
#                 [OPTIONS <compiler option>...] [OUTPUT_NAME <name>] [DEBUG] [SANITIZE])
#
# Builds the module <name>.so, in NEAP_MODULE_OUTPUT_DIRECTORY if that is set. <name> defaults to <target>. DEBUG turns
# optimization off, and SANITIZE adds the address and undefined behavior sanitizers of g++. Both add debug information.
#
# The sources are compiled for x86-64, x86-64-v3 and x86-64-v4. Each variant is partially linked into one object whose
# symbols are then made local, so the final link cannot merge an inline function of one variant into another.
#
# Fortran sources are compiled once, for x86-64, and join each variant. gfortran lets MAX and MIN return either operand
# for zeros and NaN, and its choice depends on the instruction set.
include(${CMAKE_CURRENT_LIST_DIR}/NeapMath.cmake)

# Adds an object library for the microarchitecture `level`. The required options follow the user's, and override them.
function(_neap_add_objects target level)
  cmake_parse_arguments(PARSE_ARGV 2 objects "" "" "SOURCES;OPTIONS")
  # -march does not cancel an explicit option such as -mavx2. For -mno-fma, see link_variant.cmake.
  set(options_v1 "-march=x86-64 -mno-sse3 -mno-popcnt -mno-bmi -mno-bmi2 -mno-lzcnt -mno-movbe")
  set(options_v3 "-march=x86-64-v3 -mno-avx512f -mno-fma")
  set(options_v4 "-march=x86-64-v4")
  add_library(${target} OBJECT EXCLUDE_FROM_ALL ${objects_SOURCES})
  target_link_libraries(${target} PRIVATE Neap::sdk)
  target_compile_options(${target} PRIVATE ${objects_OPTIONS} "SHELL:${options_${level}}"
    "SHELL:-fno-lto -fno-sanitize=all -fvisibility=hidden -ffunction-sections -fdata-sections"
    "SHELL:-fno-openmp -fno-openmp-simd")
  _neap_add_math_options(${target})
  set_target_properties(${target} PROPERTIES POSITION_INDEPENDENT_CODE ON INTERPROCEDURAL_OPTIMIZATION OFF)
  if(NOT level STREQUAL "v1")
    set_target_properties(${target} PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
  endif()
endfunction()

# CMake would ignore the sources of a language that is not enabled.
function(_neap_require_language target language sources)
  if(sources AND NOT CMAKE_${language}_COMPILER_LOADED)
    message(FATAL_ERROR "neap_add_module(${target}): add ${language} to the LANGUAGES of project(), to compile ${sources}")
  endif()
endfunction()

# Adds an object library of the calling neap_add_module, with its settings.
function(_neap_add_module_objects target level sources)
  _neap_add_objects(${target} ${level} SOURCES ${sources} OPTIONS ${module_OPTIONS})
  if(module_DEBUG)
    target_compile_options(${target} PRIVATE "SHELL:-g -O0")
  endif()
  if(module_SANITIZE)
    target_compile_options(${target} PRIVATE
      "SHELL:-g -fsanitize=address,undefined -fno-sanitize-recover=all -fno-omit-frame-pointer")
  endif()
  target_include_directories(${target} PRIVATE ${module_INCLUDE_DIRECTORIES})
  target_compile_definitions(${target} PRIVATE ${module_DEFINITIONS})
endfunction()

function(neap_add_module target)
  cmake_parse_arguments(PARSE_ARGV 1 module "DEBUG;SANITIZE" "OUTPUT_NAME"
                        "SOURCES;INCLUDE_DIRECTORIES;DEFINITIONS;OPTIONS")
  if(NOT module_SOURCES OR module_UNPARSED_ARGUMENTS)
    message(FATAL_ERROR "neap_add_module(${target}): expected SOURCES <file>..., but got: ${ARGN}")
  endif()
  get_target_property(support_directory Neap::sdk NEAP_SUPPORT_DIRECTORY)
  if(NOT TARGET neap_sdk_variant)
    _neap_add_objects(neap_sdk_variant v1 SOURCES ${support_directory}/variant.cpp)
    _neap_add_objects(neap_sdk_dispatch v1 SOURCES ${support_directory}/dispatch.cpp)
  endif()

  set(fortran_pattern "\\.([fF](77|90|95|03|08)?|for|FOR|ftn|fpp|FPP)$")
  set(fortran_sources ${module_SOURCES})
  list(FILTER fortran_sources INCLUDE REGEX ${fortran_pattern})
  list(FILTER module_SOURCES EXCLUDE REGEX ${fortran_pattern})
  set(c_sources ${module_SOURCES})
  list(FILTER c_sources INCLUDE REGEX "\\.c$")
  _neap_require_language(${target} C "${c_sources}")
  _neap_require_language(${target} Fortran "${fortran_sources}")
  set(common_objects neap_sdk_variant)
  if(fortran_sources)
    if(NOT CMAKE_Fortran_COMPILER_ID STREQUAL "GNU")
      message(FATAL_ERROR "neap_add_module(${target}): ${CMAKE_Fortran_COMPILER} is not gfortran")
    endif()
    if(NOT TARGET neap_sdk_fortran_runtime)
      _neap_add_objects(neap_sdk_fortran_runtime v1 SOURCES ${support_directory}/fortran_runtime.cpp)
    endif()
    _neap_add_module_objects(${target}_fortran v1 "${fortran_sources}")
    # Otherwise large local arrays are static, and the parts of a parallel loop would share them.
    target_compile_options(${target}_fortran PRIVATE -frecursive)
    set_target_properties(${target}_fortran PROPERTIES Fortran_MODULE_DIRECTORY ${target}_fortran_modules)
    list(APPEND common_objects ${target}_fortran)
  endif()

  # The objects of this library are the preprocessed sources.
  set(preprocessed ${target}_preprocessed)
  _neap_add_objects(${preprocessed} v4 SOURCES ${module_SOURCES} OPTIONS ${module_OPTIONS} -E)
  target_include_directories(${preprocessed} PRIVATE $<TARGET_PROPERTY:${target}_v4,INCLUDE_DIRECTORIES>)
  target_compile_definitions(${preprocessed} PRIVATE $<TARGET_PROPERTY:${target}_v4,COMPILE_DEFINITIONS>)

  add_library(${target} MODULE $<TARGET_OBJECTS:neap_sdk_dispatch>)
  foreach(level IN ITEMS v1 v3 v4)
    set(variant ${target}_${level})
    _neap_add_module_objects(${variant} ${level} "${module_SOURCES}")
    set(inputs ${variant} ${common_objects})
    list(TRANSFORM inputs REPLACE "(.+)" "$<TARGET_OBJECTS:\\1>")
    set(output ${CMAKE_CURRENT_BINARY_DIR}/${variant}.o)
    add_custom_command(OUTPUT ${output}
      COMMAND ${CMAKE_COMMAND} -DLEVEL=${level} "-DINPUTS=${inputs}" -DOUTPUT=${output}
              "-DPREPROCESSED_SOURCES=$<TARGET_OBJECTS:${preprocessed}>" -P ${support_directory}/link_variant.cmake
      DEPENDS ${variant} ${common_objects} ${inputs} ${support_directory}/link_variant.cmake
              ${support_directory}/check_instructions.cmake ${support_directory}/variant.ld
              ${preprocessed} $<TARGET_OBJECTS:${preprocessed}>
      VERBATIM)
    target_sources(${target} PRIVATE ${output})
  endforeach()

  neap_use_reproducible_math(${target})
  # Without libm, a math function that math.o lacks is a link error.
  target_link_options(${target} PRIVATE -nodefaultlibs -fno-sanitize=all
    LINKER:--no-undefined,--gc-sections,-z,now,-z,noexecstack LINKER:--version-script=${support_directory}/exports.map)
  if(module_SANITIZE)
    target_link_libraries(${target} PRIVATE -lasan -lubsan)
  endif()
  if(fortran_sources)
    execute_process(COMMAND ${CMAKE_Fortran_COMPILER} -print-file-name=libgfortran.a OUTPUT_VARIABLE fortran_archive
                    OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
    target_sources(${target} PRIVATE $<TARGET_OBJECTS:neap_sdk_fortran_runtime>)
    target_link_libraries(${target} PRIVATE ${fortran_archive})
  endif()
  target_link_libraries(${target} PRIVATE -lstdc++ -lc -lgcc_s -lgcc)
  # Libraries join only in the final link.
  add_custom_command(TARGET ${target} POST_BUILD
    COMMAND ${CMAKE_COMMAND} -DBINARY=$<TARGET_FILE:${target}> -P ${support_directory}/check_module.cmake VERBATIM)
  set_target_properties(${target} PROPERTIES PREFIX "" LINKER_LANGUAGE CXX INTERPROCEDURAL_OPTIMIZATION OFF)
  if(module_OUTPUT_NAME)
    set_target_properties(${target} PROPERTIES OUTPUT_NAME ${module_OUTPUT_NAME})
  endif()
  if(NEAP_MODULE_OUTPUT_DIRECTORY)
    set_target_properties(${target} PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${NEAP_MODULE_OUTPUT_DIRECTORY})
  endif()
endfunction()
