# A time in `--date-format` was stored as midnight

**Found by.** A model that tested the clients and wrote none of the code.

**Symptom.** `20270113083015` with `--date-format %Y%m%d%H%M%S` was imported as 00:00:00, without an error.

**Cause.** Only the date of the parsed text is used. The option's check used a sample at midnight, so it passed.

**Fix.** The command refuses a format that prints two times of one day differently, or prints a zone. That also covers
`%c`, `%X` and `%p`, without a list of directives.

**Rejected.** Keeping the parsed time would be a new feature, with new ways to misread: `strptime` accepts `%I` without
`%p`, and discards `%Z`.

**Test.** `test_date_format_with_a_time_is_refused` in `tests/python/test_commands.py`.

**Cost.** Such a format is also refused if every time is midnight. Literal zeros, as in `%Y%m%d000000`, still work.

**Review.** A model that tested this fix and wrote none of the code found that `%Y-%m-%d %H:%M:%S` was refused too,
although 0.3.0 read such files correctly, by its fallback to ISO dates. A time in the usual spelling is now removed from the
end of the format. Test: `test_date_format_may_end_with_a_usual_time`.
