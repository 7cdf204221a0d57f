nyala_add_executable(nyala-simulate
  SOURCES main.cc seed_process_pool.cc LIBRARIES nyala_simulated_cluster)
if(NOT NYALA_SANITIZERS)
  target_sources(nyala-simulate PRIVATE pool_allocator.cc)
  # Inlined, the store into a freed block could be reordered with accesses to its former object.
  set_source_files_properties(pool_allocator.cc PROPERTIES COMPILE_OPTIONS -fno-lto)
endif()
