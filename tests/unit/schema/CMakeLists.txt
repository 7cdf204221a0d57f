nyala_add_test(schema nyala_schema)
