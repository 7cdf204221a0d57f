nyala_add_library(runtime nyala_base)
