nyala_add_library(wal nyala_runtime)
