add_subdirectory(generator)

if(TARGET nyala_client)
  nyala_add_executable(nyala-bench SOURCES adapter_store.cc main.cc nyala_store.cc
    LIBRARIES nyala_bench_generator nyala_client)
endif()

if(EXISTS ${CMAKE_CURRENT_SOURCE_DIR}/micro/CMakeLists.txt)
  add_subdirectory(micro)
endif()
