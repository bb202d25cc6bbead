foreach(example IN ITEMS fibonacci histogram pipeline shuffle stencil wavefront)
  neap_add_module(${example} SOURCES ${example}/${example}.cpp OPTIONS -Wall -Wextra -Wshadow)
endforeach()
