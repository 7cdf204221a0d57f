# The core reaches the world only through a Runtime. api/ adds the thread and the public classes.
nyala_add_library(client_core nyala_rpc nyala_query)
file(GLOB sources CONFIGURE_DEPENDS admin/*.cc read/*.cc routing/*.cc rows/*.cc write/*.cc)
target_sources(nyala_client_core PRIVATE ${sources})
target_include_directories(nyala_client_core PUBLIC ${PROJECT_SOURCE_DIR}/include)
add_subdirectory(api)
