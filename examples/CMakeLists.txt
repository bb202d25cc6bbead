foreach(example IN ITEMS cholesky fibonacci histogram kmeans mesh pipeline river shuffle stencil wavefront)
  neap_add_module(${example} SOURCES ${example}/${example}.cpp OPTIONS -Wall -Wextra -Wshadow)
endforeach()
neap_add_module(runoff SOURCES runoff/runoff.cpp runoff/reservoirs.f90 OPTIONS -Wall -Wextra)
