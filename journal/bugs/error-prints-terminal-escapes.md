# Stored text reached the terminal through error messages

Reproduction: `error_prints_terminal_escapes`. **Found by** a model that tested access control and wrote none of the code.

**How it showed.** A failed cast in `nyala sql` quoted a stored value with an escape sequence, which the terminal ran.

**Cause.** Rows and tables were escaped, but errors were not.

**Fix.** The root command and the SQL shell escape every control character of an error, except line breaks.

**Test.** tests/python/test_error_output.py. **Cost.** None.
