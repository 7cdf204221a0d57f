nyala_add_test(raft nyala_raft)
target_compile_definitions(raft_test PRIVATE
  TRANSCRIPT_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/transcripts")
