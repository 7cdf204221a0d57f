nyala_add_library(schema nyala_base)
