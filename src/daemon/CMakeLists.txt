file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
add_library(nyala_daemon STATIC ${sources})
target_link_libraries(nyala_daemon PUBLIC nyala_posix_runtime nyala_master nyala_tserver
  nyala_standby)
nyala_embed_files(nyala_daemon metric_descriptions.tsv)

if(NYALA_SANITIZERS)
  target_compile_definitions(nyala_daemon PRIVATE NYALA_USES_SANITIZERS)
else()
  target_compile_definitions(nyala_daemon PRIVATE NYALA_USES_JEMALLOC)
  target_link_libraries(nyala_daemon PRIVATE -l:libjemalloc_pic.a)
endif()

add_library(nyala_daemon_main OBJECT main.cc)
target_link_libraries(nyala_daemon_main PUBLIC nyala_daemon)
nyala_add_executable(nyalad LIBRARIES nyala_daemon_main)

# Two thirds of an idle server's resident memory are pages of its executable. Some linkers accept
# the second option, but their output then does not run.
target_link_options(nyalad PRIVATE LINKER:--gc-sections)
include(CheckCXXSourceRuns)
set(CMAKE_REQUIRED_LINK_OPTIONS LINKER:-z,pack-relative-relocs)
check_cxx_source_runs("int main() {}" NYALA_CAN_PACK_RELOCATIONS)
if(NYALA_CAN_PACK_RELOCATIONS)
  target_link_options(nyalad PRIVATE ${CMAKE_REQUIRED_LINK_OPTIONS})
endif()
