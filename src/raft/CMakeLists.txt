nyala_add_library(raft nyala_base)
