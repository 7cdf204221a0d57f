add_subdirectory(generator)
add_subdirectory(micro)

nyala_add_executable(nyala-bench SOURCES adapter_store.cc main.cc nyala_store.cc
  LIBRARIES nyala_bench_generator nyala_client)
