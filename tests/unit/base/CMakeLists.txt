nyala_add_test(base nyala_base)
