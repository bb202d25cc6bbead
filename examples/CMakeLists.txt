foreach(example IN ITEMS fibonacci histogram stencil)
  neap_add_module(${example} SOURCES ${example}/${example}.cpp OPTIONS -Wall -Wextra -Wshadow)
endforeach()
