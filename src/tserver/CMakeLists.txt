nyala_add_library(tserver nyala_replication nyala_storage nyala_query
  SUBDIRECTORIES report scan write)
