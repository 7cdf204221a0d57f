file(GLOB sources CONFIGURE_DEPENDS *.cc)
if(sources)
nyala_add_library(rpc nyala_runtime nyala_proto)
endif()
