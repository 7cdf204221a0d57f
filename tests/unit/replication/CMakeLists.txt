nyala_add_test(replication nyala_replication nyala_simulated_runtime nyala_simulation_checkers)

# A static library may have undefined symbols, so only linking each part with nothing but its own
# dependencies shows that it calls no later part.
if(NOT NYALA_SANITIZERS)
  foreach(part IN ITEMS interface log transport liveness witness replicas copy)
    nyala_add_executable(replication_${part}_link_check
      SOURCES $<TARGET_OBJECTS:nyala_replication_${part}>
      LIBRARIES nyala_replication_${part} GTest::gtest_main)
    set_target_properties(replication_${part}_link_check PROPERTIES
      RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR} LINK_FLAGS -s)
  endforeach()
endif()
