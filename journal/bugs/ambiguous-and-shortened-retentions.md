# A retention of `3M` was three minutes, and one of 99,999 days was 36,500

Found by an independent model tester (`retention_capital_m_is_minutes`, `long_retention_cut_to_100_years`).

**Symptom.** `nyala table alter --roll-retention 3M --yes` dropped rows that were days old. A retention of 99,999 days dropped a range
for the placeholder date 1900-01-01.

**Cause.** `parse_duration` converted its text to lower case, and took any prefix of `minutes`. The Python binding converted retentions
with the function for timeouts, which clamps to 100 years. The C interface, and so Java, clamped to 292 years, and `nyalad` also read
`M` as minutes.

**Fix.** The command refuses `m` and `M`, and a point that may separate thousands (`1.095d`). It prints `min`, and no longer rounds
seconds to six digits. `nyalad` refuses `M`. Python and C store a retention exactly, or refuse it.

**Tests.** `test_ambiguous_duration_is_refused`, `test_retention_of_over_100_years_is_stored_exactly` and
`test_invalid_policy_is_refused` in `test_range_policies.py`; `DaemonOptionsTest.ParsesDurations`.

**Cost.** Scripts that pass `5m` to `--roll-interval` or `--roll-retention` must pass `5min`.
