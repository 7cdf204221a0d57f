# Each *_fuzzer.cc is a libFuzzer program and a test. They are built, by the target `fuzzers`, when
# Clang is configured with -DNYALA_SANITIZERS=fuzzer-no-link,address,undefined.
if(NYALA_SANITIZERS MATCHES fuzzer-no-link)
  set(NYALA_FUZZ_SECONDS 20 CACHE STRING "How long CTest runs each fuzzer")
  add_custom_target(fuzzers)
  file(GLOB sources CONFIGURE_DEPENDS *_fuzzer.cc)
  foreach(source IN LISTS sources)
    cmake_path(GET source STEM name)
    nyala_add_executable(${name} SOURCES ${source}
      LIBRARIES nyala_replication nyala_simulated_runtime)
    target_link_options(${name} PRIVATE -fsanitize=fuzzer)
    add_dependencies(fuzzers ${name})
    # The corpus is kept, so each run continues from the previous one.
    file(MAKE_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/${name}_corpus)
    add_test(NAME ${name}
      COMMAND ${name} -max_len=512 -max_total_time=${NYALA_FUZZ_SECONDS} -timeout=30 ${name}_corpus)
  endforeach()
endif()
