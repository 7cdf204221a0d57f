find_package(benchmark QUIET)
if(NYALA_BUILD_TESTS AND benchmark_FOUND)
  # Debian has Google Benchmark only as a shared library, so libstdc++ is not linked statically.
  add_executable(storage_benchmark freight_rows.cc storage_benchmark.cc storage_server.cc)
  target_link_libraries(storage_benchmark PRIVATE
    nyala_storage nyala_posix_runtime benchmark::benchmark "$<LINK_ONLY:nyala_static_dependencies>")
  add_executable(client_benchmark client_benchmark.cc)
  target_link_libraries(client_benchmark PRIVATE
    nyala_client benchmark::benchmark "$<LINK_ONLY:nyala_static_dependencies>")
  add_executable(io_benchmark io_benchmark.cc)
  target_link_libraries(io_benchmark PRIVATE nyala_posix_runtime nyala_rpc nyala_wal
    benchmark::benchmark "$<LINK_ONLY:nyala_static_dependencies>")
endif()
