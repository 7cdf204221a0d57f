# A missing extent file passed its recheck, which delayed the repair

Found by `RegressionTest.VoterWhoseCopyKeepsFailingIsReplaced`, when a change of the client moved its timing.

**Symptom.** A replica was reported corrupt every 10 s and cleared a few seconds later, so its leader did not replace it within a minute.

**Cause.** Descriptors are cached per cache mode. One read failed to open the missing file, while the recheck could read it through an older
descriptor. That is inferred from the log and the code.

**Fix.** A file that is found missing loses all of its cached descriptors.

**Failed attempt.** A longer delay before the recheck of a recurring corruption left the test failing at another timing.

**Test.** `ExtentStoreTest.OpenDescriptorDoesNotHideAFileThatWasFoundMissing`. **Cost.** None.
