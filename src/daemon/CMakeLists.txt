file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
add_library(nyala_daemon STATIC ${sources})
target_link_libraries(nyala_daemon PUBLIC nyala_posix_runtime nyala_rpc)
target_compile_definitions(nyala_daemon PRIVATE NYALA_VERSION="${PROJECT_VERSION}")

if(NYALA_SANITIZERS)
  target_compile_definitions(nyala_daemon PRIVATE NYALA_USES_SANITIZERS)
else()
  target_compile_definitions(nyala_daemon PRIVATE NYALA_USES_JEMALLOC)
  target_link_libraries(nyala_daemon PRIVATE -l:libjemalloc_pic.a)
endif()

nyala_add_executable(nyalad SOURCES main.cc LIBRARIES nyala_daemon nyala_master nyala_tserver)
