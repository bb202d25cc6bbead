# Returns the C math functions that are linked into modules, for double and float. The results of the inexact ones
# depend on the implementation. The long double versions are left out: x87 transcendental instructions differ by CPU.
function(neap_get_math_functions inexact_variable exact_variable)
  set(inexact acos acosh asin asinh atan atan2 atanh cbrt cos cosh erf erfc exp exp10 exp2 expm1 hypot j0 j1 jn lgamma
              log log10 log1p log2 pow sin sincos sinh tan tanh tgamma y0 y1 yn
              cabs cacos cacosh carg casin casinh catan catanh ccos ccosh cexp clog cpow csin csinh csqrt ctan ctanh)
  set(exact ceil copysign fabs fdim floor fma fmax fmin fmod frexp ilogb ldexp llrint llround logb lrint lround modf nan
            nearbyint nextafter remainder remquo rint round scalbln scalbn sqrt trunc)
  foreach(group IN ITEMS inexact exact)
    list(TRANSFORM ${group} APPEND f OUTPUT_VARIABLE float_versions)
    set(${${group}_variable} ${${group}} ${float_versions} PARENT_SCOPE)
  endforeach()
endfunction()

# Adds the options that make arithmetic independent of the instruction set. They override earlier options, and SHELL:
# keeps CMake from dropping one that repeats an earlier one.
function(_neap_add_math_options target)
  # The optimizer evaluates a call with constant arguments more accurately than the library does, and which arguments
  # it finds constant depends on the vector width.
  neap_get_math_functions(builtin_options exact_functions)
  list(TRANSFORM builtin_options PREPEND -fno-builtin-)
  target_compile_options(${target} PRIVATE "$<$<COMPILE_LANGUAGE:C,CXX>:${builtin_options}>"
    "SHELL:-O3 -mfpmath=sse -fno-fast-math -fno-unsafe-math-optimizations -fno-associative-math -fno-reciprocal-math"
    "SHELL:-fno-finite-math-only -fsigned-zeros -ffp-contract=off -fno-math-errno -fno-trapping-math"
    "$<$<COMPILE_LANGUAGE:CXX>:SHELL:-include \"$<TARGET_PROPERTY:Neap::sdk,NEAP_MATH_DIRECTORY>/opaque_math.h\">")
  # Without -nostdinc, gfortran reads a header of glibc that makes loops call its vector math library.
  if(CMAKE_Fortran_COMPILER_LOADED)
    execute_process(COMMAND ${CMAKE_Fortran_COMPILER} -print-file-name=finclude OUTPUT_VARIABLE intrinsic_directory
                    OUTPUT_STRIP_TRAILING_WHITESPACE)
    target_compile_options(${target} PRIVATE
      "$<$<COMPILE_LANGUAGE:Fortran>:-nostdinc;-fintrinsic-modules-path=${intrinsic_directory};-fprotect-parens>")
  endif()
endfunction()

# neap_use_reproducible_math(<target>)
#
# Gives an ordinary executable or library the arithmetic of a module, such as for a sequential reference program.
function(neap_use_reproducible_math target)
  get_target_property(math_directory Neap::sdk NEAP_MATH_DIRECTORY)
  _neap_add_math_options(${target})
  target_sources(${target} PRIVATE ${math_directory}/math.o)
  # A link with fast math adds a static initializer that makes the whole process flush subnormal numbers to zero.
  target_link_options(${target} PRIVATE "SHELL:-O3 -fno-fast-math -fno-unsafe-math-optimizations")
endfunction()
