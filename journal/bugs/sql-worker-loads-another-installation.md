# A SQL worker loaded another installation of nyala

**Found by.** An independent model tester.

**Symptom.** A program found the package through a relative entry of `sys.path`, and called `os.chdir()`. Its worker then ran another installed copy, without a notice.

**Cause.** The worker resolved the inherited entries against the new working directory.

**Fix.** The directory of the imported package comes first, unless `sys.path` has it as an absolute entry.

**Rejected.** Always putting it first would move `site-packages` ahead of `PYTHONPATH` and the standard library. Resolving the entries when the worker starts is too late.

**Test.** `test_worker_loads_the_package_of_its_parent_after_chdir` in `tests/python/test_sql_isolation.py`.
