nyala_add_executable(nyala-simulate
  SOURCES main.cc seed_process_pool.cc LIBRARIES nyala_simulated_cluster)
