# Each *_fuzzer.cc is a libFuzzer program. They are built when Clang is configured with
# -DNYALA_SANITIZERS=fuzzer-no-link,address,undefined.
if(NYALA_SANITIZERS MATCHES fuzzer-no-link)
  file(GLOB sources CONFIGURE_DEPENDS *_fuzzer.cc)
  foreach(source IN LISTS sources)
    cmake_path(GET source STEM name)
    nyala_add_executable(${name} SOURCES ${source}
      LIBRARIES nyala_rpc nyala_wal nyala_storage nyala_simulated_runtime)
    target_link_options(${name} PRIVATE -fsanitize=fuzzer)
  endforeach()
endif()
