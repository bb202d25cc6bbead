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
